package jigsaw.robot;

import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Knows how long input can have waited unseen. A call that blocks shows that nothing waits, but
 * only while this process runs, so a thread ticks beside it.
 */
final class InputWatch implements AutoCloseable {
  private static final long TICK_MS = 25;

  /** A call that waits for input. */
  interface Call<T> {
    T make() throws IOException;
  }

  private final LongSupplier steadyMs;
  private final Thread ticker;
  private long emptyMs;
  private boolean blocked;

  /** The last two ticks of this call, the older first, or 0. */
  private long olderTickMs;

  private long tickMs;

  /** No input is from before that time. */
  InputWatch(LongSupplier steadyMs, long sinceMs) {
    this.steadyMs = steadyMs;
    emptyMs = sinceMs;
    ticker = Thread.ofPlatform().daemon().name("jigsaw-input-watch").start(this::run);
  }

  <T> T await(Call<T> call) throws IOException {
    setBlocked(true);
    try {
      return call.make();
    } finally {
      setBlocked(false);
    }
  }

  /** What the last call gave was written at this time or later. */
  synchronized long emptyMs() {
    return emptyMs;
  }

  /** A call that began then has taken all that there was. */
  synchronized void drained(long beganMs) {
    emptyMs = Math.max(emptyMs, beganMs);
  }

  @Override
  public void close() {
    ticker.interrupt();
  }

  private synchronized void setBlocked(boolean now) {
    blocked = now;
    olderTickMs = 0;
    tickMs = 0;
  }

  /** After a stall this thread may wake before the call does, so a tick counts two ticks later. */
  private synchronized void tick() {
    if (blocked) {
      emptyMs = Math.max(emptyMs, olderTickMs);
      olderTickMs = tickMs;
      tickMs = steadyMs.getAsLong();
    }
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(TICK_MS);
        tick();
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }
}
