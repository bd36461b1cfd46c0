package jigsaw.agent.link;

import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** A timer that keeps the earliest of the times that it is asked for. */
public final class Alarm {
  private final Loop loop;
  private final Runnable task;
  private Loop.@Nullable Timer timer;
  private long dueMs;
  private boolean stopped;

  public Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** The loop's monotonic clock, in the unit that alarms use. */
  public static long nowMs(Loop loop) {
    return Math.floorDiv(loop.monotonicNanos(), 1_000_000);
  }

  public void ringWithin(long delayMs) {
    ringBy(nowMs(loop) + delayMs);
  }

  /** Makes sure that the task runs at this time of {@link #nowMs}, or earlier. */
  public void ringBy(long atMs) {
    if (stopped || (timer != null && dueMs <= atMs)) {
      return;
    }
    clear();
    dueMs = atMs;
    timer =
        loop.schedule(
            Math.max(1, atMs - nowMs(loop)) * 1000,
            () -> {
              timer = null;
              task.run();
            });
  }

  /** Forgets the time that was asked for. */
  public void clear() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** It never rings again. */
  public void stop() {
    stopped = true;
    clear();
  }
}
