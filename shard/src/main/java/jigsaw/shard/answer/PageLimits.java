package jigsaw.shard.answer;

/**
 * How much one page of a scan holds.
 *
 * @param blockersThatEndIt once it has this many blockers, further places go on the next page
 * @param blockersListed once it has this many, further places are given without theirs
 * @param allEvents whether Violations keep all their events
 */
public record PageLimits(int bytes, int blockersThatEndIt, int blockersListed, boolean allEvents) {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** A query gets everything, on as many pages as that takes. */
  static final PageLimits FOR_QUERIES = new PageLimits(512 << 10, 100_000, UNLIMITED, true);

  /** The status must be quick even when a silent fleet blocks millions of times over. */
  static final PageLimits FOR_STATUS = new PageLimits(2 << 20, UNLIMITED, 50_000, false);

  public static PageLimits of(ShardQuery.Detail detail) {
    return switch (detail) {
      case FULL, WITH_SEALS -> FOR_QUERIES;
      case FOR_STATUS, OVERDUE, PRESENT -> FOR_STATUS;
    };
  }
}
