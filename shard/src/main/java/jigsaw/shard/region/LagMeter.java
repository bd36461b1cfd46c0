package jigsaw.shard.region;

import jigsaw.decide.region.state.ClockLag;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.BorderSteps;

/**
 * Bounds how far another region's time is behind this one's. No message arrives before it leaves.
 */
final class LagMeter {
  private static final long ROUNDING_MS = 5;

  /** An earlier bound still counts, less one part in so many of its age. */
  private static final double MS_PER_DRIFT_MS = 1000;

  private double leastMs = Double.NEGATIVE_INFINITY;
  private double mostMs = Double.POSITIVE_INFINITY;
  private long readMs;
  private long theirTenure;
  private BorderSteps theirs = BorderSteps.getDefaultInstance();
  private BorderSteps ours = BorderSteps.getDefaultInstance();
  private ClockLag untold = ClockLag.NONE;

  /** Takes the bounds that one message, and the one that it answers, give. */
  void take(BorderLetter message, Crossing.Tenure self, long newLeastMs, long roundTripMs) {
    long newMostMs = self.timeMs() - message.getSentMs();
    BorderSteps before =
        message.getSpell() == theirTenure ? theirs : BorderSteps.getDefaultInstance();
    BorderSteps own = self.steps();
    long risenMs =
        message.getSteps().getBackMs() - before.getBackMs() + own.getAheadMs() - ours.getAheadMs();
    long fallenMs =
        message.getSteps().getAheadMs() - before.getAheadMs() + own.getBackMs() - ours.getBackMs();
    theirTenure = message.getSpell();
    theirs = message.getSteps();
    ours = own;

    double driftMs = (double) (self.steadyMs() - readMs) / MS_PER_DRIFT_MS;
    readMs = self.steadyMs();
    leastMs = Math.max((double) newLeastMs, leastMs - driftMs);
    mostMs = Math.min((double) newMostMs, mostMs + driftMs);
    if (leastMs > mostMs || risenMs + fallenMs > 0) {
      leastMs = (double) newLeastMs;
      mostMs = (double) newMostMs;
    }
    long lagMs = provedMs(roundTripMs);
    untold = untold.then(new ClockLag(lagMs, lagMs - risenMs, lagMs + fallenMs));
  }

  /**
   * A message that was held up says little, so the other bound is at most a usual round trip away.
   */
  private long provedMs(long roundTripMs) {
    if (leastMs > ROUNDING_MS) {
      return (long) Math.ceil(Math.clamp(mostMs, leastMs, leastMs + (double) roundTripMs));
    }
    return mostMs < -ROUNDING_MS
        ? (long) Math.floor(Math.clamp(leastMs, mostMs - (double) roundTripMs, mostMs))
        : 0;
  }

  /**
   * The lag that may be there though none is proved: it looks like a link that is slower one way.
   */
  ClockLag hidden(long roundTripMs) {
    return nowMs() != 0
        ? ClockLag.NONE
        : new ClockLag(
            0,
            Math.max((long) Math.floor(leastMs), -roundTripMs),
            Math.min((long) Math.ceil(mostMs), roundTripMs));
  }

  long nowMs() {
    return untold.nowMs();
  }

  /** All that it has found since the last call. */
  ClockLag tell() {
    ClockLag found = untold;
    untold = found.fromNow();
    return found;
  }
}
