package jigsaw.client;

/**
 * The cluster, or the part of it that is needed, does not answer. The message says what is awaited.
 */
public final class UnreachableException extends RuntimeException {
  public UnreachableException(String message) {
    super(message);
  }

  public UnreachableException(String message, Throwable cause) {
    super(message, cause);
  }
}
