package jigsaw.node.http.status;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets many requests share one costly answer. Each gets an answer that was begun after it asked, so
 * none is shown an older state than it has seen.
 */
public final class Batched<T> implements Supplier<CompletableFuture<T>> {
  private static final Duration LEAST_GAP = Duration.ofMillis(500);

  private final Supplier<T> work;
  private @Nullable CompletableFuture<T> next;
  private boolean running;

  /** The work may block. */
  public Batched(Supplier<T> work) {
    this.work = work;
  }

  @Override
  public synchronized CompletableFuture<T> get() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    if (!running) {
      running = true;
      Thread.startVirtualThread(this::run);
    }
    return next;
  }

  private void run() {
    for (CompletableFuture<T> batch = take(); batch != null; batch = take()) {
      long dueNanos = System.nanoTime() + LEAST_GAP.toNanos();
      try {
        batch.complete(work.get());
      } catch (RuntimeException e) {
        batch.completeExceptionally(e);
      }
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  private synchronized @Nullable CompletableFuture<T> take() {
    CompletableFuture<T> batch = next;
    next = null;
    running = batch != null;
    return batch;
  }
}
