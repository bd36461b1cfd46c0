package jigsaw.api.configuration;

/** An order that cannot be carried out. The message says why, for the operator. */
public class RefusedChangeException extends RuntimeException {
  public RefusedChangeException(String message) {
    super(message);
  }
}
