package jigsaw.regions.takeover;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.host.Loop;

/** Runs asynchronous steps one after another, in memory that does not grow with their number. */
final class Steps {
  private Steps() {}

  /** Until a step gives false, or fails. */
  static CompletableFuture<Void> repeat(Loop loop, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    next(loop, step, done);
    return done;
  }

  static <T> CompletableFuture<Void> each(
      Loop loop, Iterator<T> items, Function<T, CompletableFuture<?>> step) {
    return repeat(
        loop,
        () ->
            items.hasNext()
                ? step.apply(items.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }

  private static void next(
      Loop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
    var _ =
        CompletableFuture.completedFuture(step)
            .thenComposeAsync(Supplier::get, loop)
            .whenComplete(
                (more, failure) -> {
                  if (failure != null) {
                    done.completeExceptionally(failure);
                  } else if (more) {
                    next(loop, step, done);
                  } else {
                    done.complete(null);
                  }
                });
  }
}
