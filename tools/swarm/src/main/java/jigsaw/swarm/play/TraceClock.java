package jigsaw.swarm.play;

import java.util.function.LongSupplier;

/**
 * The agents' clock: the real time, but never beyond the next thing to be played. So however late
 * the player is, no marker overtakes an event, and every event keeps the trace's time.
 */
final class TraceClock implements LongSupplier {
  private long horizonMs;
  private long shownMs;

  /** Lets the clock run as far as this. */
  void allow(long timeMs) {
    horizonMs = timeMs;
  }

  /** This time has come. */
  void reach(long timeMs) {
    horizonMs = timeMs;
    shownMs = Math.max(shownMs, timeMs);
  }

  @Override
  public long getAsLong() {
    if (shownMs < horizonMs) {
      shownMs = Math.clamp(SharedClock.nowMs(), shownMs, horizonMs);
    }
    return shownMs;
  }
}
