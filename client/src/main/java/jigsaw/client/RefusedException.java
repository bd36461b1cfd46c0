package jigsaw.client;

import java.net.HttpURLConnection;

/** A node understood a request and refused it, as every other node would. */
public final class RefusedException extends RuntimeException {
  private final int status;

  public RefusedException(String message) {
    this(message, 0);
  }

  RefusedException(String message, int status) {
    super(message);
    this.status = status;
  }

  public boolean isOfToken() {
    return status == HttpURLConnection.HTTP_UNAUTHORIZED;
  }

  boolean isConflict() {
    return status == HttpURLConnection.HTTP_CONFLICT;
  }

  /** Whether the token is good, and lacks the right. */
  public boolean isOfRights() {
    return status == HttpURLConnection.HTTP_FORBIDDEN;
  }
}
