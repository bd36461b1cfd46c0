package jigsaw.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.host.Loop;

/**
 * Holds a node's shards back after a restart of the whole control group. All its members may have
 * gone back to snapshots, and only others can tell them. So the shards wait while agents call, and
 * then for the leader's word again. One loop owns it.
 */
final class AgentHearing {
  /** An agent notices a dead link within 1 s, and calls again at least every 1.2 s. */
  private static final long HEARING_MS = 3000;

  /** A node that cannot read its evidence takes no agent, and must not hold its shards for ever. */
  private static final long MOST_WAIT_MS = 30_000;

  /** So many that they are not all of robots that were out of range when an order was given. */
  private static final long ENOUGH_CALLS = 16;

  private static final long LOOK_MS = 50;

  private final Loop loop;
  private final BooleanSupplier takesAgents;
  private final LongSupplier calls;
  private final Supplier<CompletableFuture<Long>> confirm;

  AgentHearing(
      Loop loop,
      BooleanSupplier takesAgents,
      LongSupplier calls,
      Supplier<CompletableFuture<Long>> confirm) {
    this.calls = calls;
    this.loop = loop;
    this.takesAgents = takesAgents;
    this.confirm = confirm;
  }

  /** Completes with the revision that the leader names afterwards. */
  CompletableFuture<Long> hold() {
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    listen(MOST_WAIT_MS + HEARING_MS, heard);
    return heard.thenCompose(_ -> confirm.get());
  }

  private void listen(long leftMs, CompletableFuture<Boolean> heard) {
    long stillMs = takesAgents.getAsBoolean() ? Math.min(leftMs, HEARING_MS) : leftMs;
    if (stillMs <= 0 || calls.getAsLong() >= ENOUGH_CALLS) {
      heard.complete(true);
    } else {
      loop.schedule(LOOK_MS * 1000, () -> listen(stillMs - LOOK_MS, heard));
    }
  }
}
