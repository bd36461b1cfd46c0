package jigsaw.judge.oracle;

/** When evidence reaches the monitor, on the clock of the run's readers. */
public interface Arrivals {
  long NEVER = Long.MAX_VALUE;

  /** A time after all that ever arrives. */
  long IN_THE_END = NEVER - 1;

  long eventMs(int agent, int seq, long eventTimeMs);

  long markerMs(int agent, long windowEndMs);

  /** Whether evidence that a jam had held arrives from this agent at exactly this time. */
  default boolean returnsAt(int agent, long atMs) {
    return false;
  }
}
