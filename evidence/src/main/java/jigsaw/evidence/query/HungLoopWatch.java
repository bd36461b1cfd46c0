package jigsaw.evidence.query;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a stripe that runs no task at all, as when its disk hangs. One that is only busy is
 * waited for, since another replica would be as busy.
 */
public record HungLoopWatch(Loop watcher, Executor watched) {
  private static final long ROUND_MICROS = 2_000_000;

  /** Completes the answer with {@code instead} if the loop hangs first. Any thread may call it. */
  public <T> CompletableFuture<T> guard(CompletableFuture<T> answer, T instead) {
    // A timer must not keep a page in memory once it has been given.
    AtomicReference<@Nullable CompletableFuture<T>> open = new AtomicReference<>(answer);
    var _ = answer.whenComplete((_, _) -> open.set(null));
    watcher.execute(() -> watch(open, instead, new AtomicBoolean(true)));
    return answer;
  }

  private <T> void watch(
      AtomicReference<@Nullable CompletableFuture<T>> open, T instead, AtomicBoolean ran) {
    watcher.schedule(
        ROUND_MICROS,
        () -> {
          CompletableFuture<T> answer = open.get();
          if (answer != null && !ran.getAndSet(false)) {
            answer.complete(instead);
          } else if (answer != null) {
            watched.execute(() -> ran.set(true));
            watch(open, instead, ran);
          }
        });
  }
}
