package jigsaw.swarm.play;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.host.Loop;

/**
 * A loop whose time moves by whole milliseconds. A simulated loop wakes after a few random
 * microseconds, so two runs with different timers would not be equal to the last digit.
 */
final class SteppedLoop implements Loop {
  private final NavigableMap<Long, Deque<Runnable>> due = new TreeMap<>();
  private long nowMs;

  SteppedLoop(long startMs) {
    nowMs = startMs;
  }

  /** Moves to that time, and runs the first task and then all that are due. */
  void step(long timeMs, Runnable first) {
    nowMs = timeMs;
    first.run();
    while (!due.isEmpty() && due.firstKey() <= nowMs) {
      due.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable task) {
    var _ = schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    boolean[] cancelled = {false};
    due.computeIfAbsent(nowMs + Math.ceilDiv(delayMicros, 1000), _ -> new ArrayDeque<>())
        .add(
            () -> {
              if (!cancelled[0]) {
                task.run();
              }
            });
    return () -> cancelled[0] = true;
  }

  @Override
  public long wallMs() {
    return nowMs;
  }

  @Override
  public long monotonicNanos() {
    return nowMs * 1_000_000;
  }
}
