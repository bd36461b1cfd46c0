package jigsaw.agent;

/** An event was refused. The action that it describes falls in a span that is recorded as blind. */
public final class NotRecordedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotRecordedException(String message) {
    super(message);
  }
}
