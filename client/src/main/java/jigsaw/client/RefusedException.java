package jigsaw.client;

/** A node understood a request and refused it, as every other node would. */
public final class RefusedException extends RuntimeException {
  public RefusedException(String message) {
    super(message);
  }
}
