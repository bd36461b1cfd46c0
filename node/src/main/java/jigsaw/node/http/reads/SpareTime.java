package jigsaw.node.http.reads;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import jigsaw.node.http.request.ApiException;

/**
 * Runs long readings one at a time, and has each rest for as long as it works. Together they take
 * at most half a core from live checking, however many are asked for.
 */
final class SpareTime {
  /** Twice this is less than one region waits for another. */
  private static final Duration PATIENCE = Duration.ofSeconds(25);

  private static final Duration SHORTEST_REST = Duration.ofMillis(2);

  private final Semaphore turn = new Semaphore(1, true);

  /** Between its steps the work asks whether it has time left, and that call is its rest. */
  <T> T run(Function<BooleanSupplier, T> work) {
    try {
      if (!turn.tryAcquire(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        throw ApiException.unavailable("this node is busy with other reconstructions");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ApiException.unavailable("the node is stopping");
    }
    try {
      long startNanos = System.nanoTime();
      long[] restedNanos = {startNanos};
      return work.apply(
          () -> {
            long nowNanos = System.nanoTime();
            long leftNanos = PATIENCE.toNanos() - (nowNanos - startNanos);
            if (nowNanos - restedNanos[0] >= SHORTEST_REST.toNanos()) {
              LockSupport.parkNanos(Math.min(leftNanos, nowNanos - restedNanos[0]));
              restedNanos[0] = System.nanoTime();
            }
            return leftNanos > 0;
          });
    } finally {
      turn.release();
    }
  }
}
