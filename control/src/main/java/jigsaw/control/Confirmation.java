package jigsaw.control;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import jigsaw.host.Loop;

/** One wait until this node knows every revision that was committed before the wait began. */
final class Confirmation {
  private static final long RETRY_MS = 50;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Loop loop;
  private final Consumer<Confirmation> ask;
  private final LongSupplier knownRevision;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long latestRevision = UNKNOWN;

  /** {@code ask} puts the question to the leader, and hands any answer to {@link #answered}. */
  Confirmation(Loop loop, Consumer<Confirmation> ask, LongSupplier knownRevision) {
    this.loop = loop;
    this.ask = ask;
    this.knownRevision = knownRevision;
  }

  CompletableFuture<Long> result() {
    return result;
  }

  void start(long patienceMs) {
    if (patienceMs <= 0) {
      result.completeExceptionally(
          new TimeoutException("the control group has not confirmed its configuration"));
    } else if (!result.isDone()) {
      if (latestRevision == UNKNOWN) {
        ask.accept(this);
      }
      loop.schedule(RETRY_MS * 1000, () -> start(patienceMs - RETRY_MS));
    }
  }

  void answered(long revision) {
    latestRevision = Math.min(latestRevision, revision);
    advance();
  }

  void advance() {
    if (knownRevision.getAsLong() >= latestRevision) {
      result.complete(latestRevision);
    }
  }
}
