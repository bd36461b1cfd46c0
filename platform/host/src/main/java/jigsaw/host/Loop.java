package jigsaw.host;

import java.util.concurrent.Executor;

/**
 * One thread and its clocks. State belongs to exactly one loop. A task that throws stops the
 * process, so callers catch what bad input can cause.
 */
public interface Loop extends Executor {
  /** Runs the task on this loop, after those already queued. Any thread may call this. */
  @Override
  void execute(Runnable task);

  /** Runs the task on this loop after the delay. Any thread may call this. */
  Timer schedule(long delayMicros, Runnable task);

  /**
   * Reads a few of this loop's {@linkplain Link#setPolled polled links}, each in its turn, and says
   * whether others may have something too. Only for the loop's own thread.
   */
  default boolean pollLinks() {
    return false;
  }

  /** Epoch milliseconds; on a node, the cluster's. May drift and step either way. */
  long wallMs();

  /** Never decreases; only differences mean anything. */
  long monotonicNanos();

  /**
   * How long this loop has been in calls to a disk, with one that has not returned. Any thread may
   * call this.
   */
  default long diskNanos() {
    return 0;
  }

  /**
   * Says that the running task has done so much work, in units of about one fact. On a real machine
   * that has taken its time already. A simulated one counts it, and may let time pass for it.
   */
  default void worked(long units) {}

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
