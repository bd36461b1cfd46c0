package jigsaw.shard.answer;

/** A shard is away or has stopped deciding, and the question has no partial answer. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(int shard) {
    super("shard " + shard + " cannot be reached, or has stopped deciding");
  }
}
