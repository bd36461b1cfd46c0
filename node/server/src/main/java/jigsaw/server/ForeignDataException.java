package jigsaw.server;

/** A data folder belongs to another node or cluster, or has another format. */
public final class ForeignDataException extends RuntimeException {
  ForeignDataException(String message) {
    super(message);
  }
}
