package jigsaw.client;

/** A node understood a request and refused it, as every other node would. */
public final class RefusedException extends RuntimeException {
  private final boolean ofToken;

  public RefusedException(String message) {
    this(message, false);
  }

  RefusedException(String message, boolean ofToken) {
    super(message);
    this.ofToken = ofToken;
  }

  boolean isOfToken() {
    return ofToken;
  }
}
