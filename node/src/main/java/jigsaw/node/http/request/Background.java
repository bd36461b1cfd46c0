package jigsaw.node.http.request;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the slow part of a request on a thread of its own. */
public final class Background {
  private Background() {}

  public static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }
}
