package jigsaw.operator.incident;

/**
 * Turns the time at which a record was decided into the least number that its {@link News} may
 * have.
 *
 * @param startsMs the mission's start, from which seconds are counted
 * @param fromMs news from before this time is only counted, as releases up to 0.7.0 count it
 */
record NewsClock(long startsMs, long fromMs) {
  /** An id has at most nine digits after its dash. This is 28 years. */
  private static final int MOST_SECONDS = 900_000_000;

  int leastNumberAt(long decidedMs) {
    long seconds = (decidedMs - startsMs) / 1000;
    return decidedMs < fromMs ? 0 : Math.clamp(seconds, 0, MOST_SECONDS);
  }
}
