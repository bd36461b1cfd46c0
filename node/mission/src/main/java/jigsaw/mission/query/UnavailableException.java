package jigsaw.mission.query;

/** A shard cannot be reached, and the question has no partial answer. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(int shard) {
    super("shard " + shard + " cannot be reached");
  }
}
