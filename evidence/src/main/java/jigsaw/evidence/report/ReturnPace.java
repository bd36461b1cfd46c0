package jigsaw.evidence.report;

import jigsaw.wire.Timings;

/**
 * Says when a primary may take a squad back from a healthy peer. A node that has just returned is
 * busy for seconds with catching up and with cold code, and live Violations wait for whichever node
 * folds. So it takes its squads only while its loop is prompt, and a quarter of them at a time.
 */
final class ReturnPace {
  /** Where every node is always a little late, the squads must still be shared out in the end. */
  private static final long PATIENCE_MS = 60_000;

  /** A little less than the time between two snapshots, with which squads change hands. */
  private static final long ROUND_MS = 2000;

  /** Each round makes the peers report all their coverage again, so there are only a few. */
  private static final int ROUNDS = 4;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private long firstOfferMs = NEVER;
  private long lastOfferMs = NEVER;
  private long roundMs = NEVER;
  private long takenInRound;

  /**
   * Whether to take the squad that is on offer now. If so, it counts as taken.
   *
   * @param delayMs the longest that this stripe has lately been held up, or its frames have waited
   * @param ownSquads how many of the stripe's squads have it as their primary
   */
  boolean takes(long nowMs, long delayMs, long ownSquads) {
    firstOfferMs = nowMs - lastOfferMs > PATIENCE_MS ? nowMs : firstOfferMs;
    lastOfferMs = nowMs;
    if (delayMs
        >= (nowMs - firstOfferMs < PATIENCE_MS ? Timings.USUAL_DELAY_MS : Timings.SILENT_MS)) {
      return false;
    }
    if (nowMs - roundMs >= ROUND_MS) {
      roundMs = nowMs;
      takenInRound = 0;
    }
    return takenInRound++ < Math.ceilDiv(ownSquads, ROUNDS);
  }
}
