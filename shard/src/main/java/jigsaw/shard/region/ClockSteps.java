package jigsaw.shard.region;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import jigsaw.schema.border.BorderSteps;

/** Adds up the steps that a region's time makes against a clock that never steps. */
final class ClockSteps {
  /** Nodes hold their times together to about this, so less is no step. */
  private static final long LEAST_STEP_MS = 20;

  private final LongSupplier steadyMs;
  private final LongSupplier timeMs;
  private OptionalLong gapMs = OptionalLong.empty();
  private BorderSteps total = BorderSteps.getDefaultInstance();

  ClockSteps(LongSupplier steadyMs, LongSupplier timeMs) {
    this.steadyMs = steadyMs;
    this.timeMs = timeMs;
  }

  /** Call it often, or drift adds up to a step. */
  BorderSteps read() {
    long beforeMs = steadyMs.getAsLong();
    long nowMs = timeMs.getAsLong();
    // The time is 0 while the nodes do not agree on it. A thread that was held up has read nothing.
    if (nowMs == 0 || steadyMs.getAsLong() - beforeMs > LEAST_STEP_MS / 4) {
      return total;
    }
    long stepMs = nowMs - beforeMs - gapMs.orElse(nowMs - beforeMs);
    gapMs = OptionalLong.of(nowMs - beforeMs);
    if (stepMs > LEAST_STEP_MS) {
      total = total.toBuilder().setAheadMs(total.getAheadMs() + stepMs).build();
    } else if (stepMs < -LEAST_STEP_MS) {
      total = total.toBuilder().setBackMs(total.getBackMs() - stepMs).build();
    }
    return total;
  }
}
