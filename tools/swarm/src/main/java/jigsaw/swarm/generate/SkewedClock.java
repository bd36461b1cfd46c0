package jigsaw.swarm.generate;

import java.util.SplittableRandom;
import jigsaw.agent.clock.RobotClock;
import jigsaw.core.spec.Tolerance;
import jigsaw.swarm.generate.fleet.Bookings;

/**
 * A robot's stamps: the agent library's own {@link RobotClock}, on a machine whose clock is out and
 * drifts. The round trips that correct it are modelled, so that the stamps follow from the seed.
 */
final class SkewedClock {
  private static final long MOST_SKEW_MS = 2000;
  private static final double MOST_DRIFT = 50e-6;
  private static final long STALL_MS = 280;
  private static final long MOST_QUEUED_MS = 20;

  private final SplittableRandom random;
  private final Bookings outOfTouch;
  private final RobotClock clock;
  private final long bootMs;
  private final long skewMs;
  private final double drift;
  private long trueMs;

  /** The robot has had a link before {@code fromMs}. */
  SkewedClock(long fromMs, Tolerance tolerance, Bookings outOfTouch, SplittableRandom random) {
    this.random = random;
    this.outOfTouch = outOfTouch;
    bootMs = fromMs;
    trueMs = fromMs;
    skewMs = random.nextLong(-MOST_SKEW_MS, MOST_SKEW_MS + 1);
    drift = random.nextDouble(-MOST_DRIFT, MOST_DRIFT);
    clock = new RobotClock(() -> bootMs + skewMs + uptimeMs(), this::uptimeMs, tolerance);
    while (!clock.isSure()) {
      trueMs += 2 * (Scenario.LOSSY_DELAY_MS + MOST_QUEUED_MS + STALL_MS);
      pong();
    }
  }

  long stampOf(long timeMs) {
    trueMs = timeMs;
    if (clock.wantsSample() && outOfTouch.isFree(timeMs, timeMs + 1)) {
      pong();
    }
    return clock.nowMs();
  }

  /** An answer arrives now. */
  private void pong() {
    long backMs = legMs();
    clock.sample(trueMs - backMs, legMs() + backMs);
  }

  private long legMs() {
    long stallMs = random.nextDouble() < Scenario.LOSSY_LOSS ? STALL_MS : 0;
    return Scenario.LOSSY_DELAY_MS + random.nextLong(MOST_QUEUED_MS) + stallMs;
  }

  private long uptimeMs() {
    return (long) ((double) (trueMs - bootMs) * (1 + drift));
  }
}
