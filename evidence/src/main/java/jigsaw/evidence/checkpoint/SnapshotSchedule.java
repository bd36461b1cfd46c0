package jigsaw.evidence.checkpoint;

import java.util.random.RandomGenerator;

/**
 * Says when a stripe takes its next snapshots. A snapshot costs as much as the squad is large, and
 * saves a takeover as much as has been folded since the last. Where it is dear, one is therefore
 * taken only every ten seconds, just after the markers have come in. It then has few open reports
 * beside it, and leaves little of the open window to be hashed again.
 */
final class SnapshotSchedule {
  private static final long SHORT_MS = 2500;
  private static final long LONG_MS = 10_000;

  /** This far into a window of the usual length, its predecessor has been sealed and decided. */
  private static final long AFTER_MARKERS_MS = 2200;

  /** So that the stripes do not all pause together. */
  private static final long SPREAD_MS = 1500;

  /** Snapshots that come to less are too cheap to save on. */
  private static final long DEAR_BYTES = 64 << 10;

  /** Two stripes share a takeover, and each folds its half of so many again in about 100 ms. */
  private static final long MOST_EVENTS = 250_000;

  /** Long enough for a node that has come back to be given its squads. */
  private static final long UNSETTLED_MS = 15_000;

  private final RandomGenerator random;
  private long earliestMs;
  private long latestMs;
  private long unsettledUntilMs;

  SnapshotSchedule(RandomGenerator random, long nowMs) {
    this.random = random;
    earliestMs = nowMs + random.nextLong(SHORT_MS);
    latestMs = earliestMs;
    unsettle(nowMs);
  }

  /** Squads change hands by snapshots, and a replica may lack one, so they come often for now. */
  void unsettle(long nowMs) {
    unsettledUntilMs = nowMs + UNSETTLED_MS;
  }

  boolean mayBeDue(long nowMs) {
    return nowMs >= earliestMs;
  }

  /** Takes how many events the stripe has folded since the last snapshots. */
  boolean isDue(long nowMs, long events) {
    return mayBeDue(nowMs)
        && (nowMs >= latestMs || nowMs < unsettledUntilMs || events > MOST_EVENTS);
  }

  void taken(long nowMs, long wallMs, long bytes) {
    // Uneven, or one of two active replicas might always be just ahead of the other.
    earliestMs = nowMs + SHORT_MS - random.nextLong(SHORT_MS / 10);
    long untilNextMs = LONG_MS - Math.floorMod(wallMs - AFTER_MARKERS_MS, LONG_MS);
    latestMs = bytes < DEAR_BYTES ? earliestMs : nowMs + untilNextMs + random.nextLong(SPREAD_MS);
  }
}
