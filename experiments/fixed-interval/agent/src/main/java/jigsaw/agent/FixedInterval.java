package jigsaw.agent;

import java.util.Objects;
import jigsaw.host.Loop;

/**
 * The one interval at which an agent sends, from {@code BATCH_MS} in the environment. It is a clock
 * with a phase for each agent, not a delay from the first event, so the mean wait is half of it.
 */
final class FixedInterval {
  private static final long INTERVAL_MS =
      Long.parseLong(Objects.requireNonNull(System.getenv("BATCH_MS"), "set BATCH_MS"));

  private final Loop loop;
  private final long phaseMs;

  FixedInterval(GroupParts group) {
    loop = group.loop();
    phaseMs = group.random().nextLong(INTERVAL_MS);
  }

  long msUntilNext() {
    return INTERVAL_MS - Math.floorMod(loop.wallMs() + phaseMs, INTERVAL_MS);
  }
}
