package jigsaw.node.http.status;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.evidence.query.TierStatus;
import org.jspecify.annotations.Nullable;

/**
 * Shares one reading of the squads' status for a while, since each visits every agent on its
 * stripe.
 */
public final class RecentTierStatus implements Supplier<CompletableFuture<TierStatus>> {
  private static final Duration LIFE = Duration.ofSeconds(10);

  private final Supplier<CompletableFuture<TierStatus>> fresh;
  private @Nullable CompletableFuture<TierStatus> held;
  private long askedNanos;

  public RecentTierStatus(Supplier<CompletableFuture<TierStatus>> fresh) {
    this.fresh = fresh;
  }

  @Override
  public synchronized CompletableFuture<TierStatus> get() {
    if (held == null || System.nanoTime() - askedNanos > LIFE.toNanos()) {
      held = fresh.get();
      askedNanos = System.nanoTime();
    }
    return held;
  }
}
