package jigsaw.mission.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.wire.Placement;

/**
 * Finds out whether this node's disk hangs while squads move to it. A probe stays open after the
 * move is cancelled, so that the node is not chosen again before its disk answers.
 */
final class LearnerDisk {
  private static final long PATIENCE_MS = 10_000;

  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private long waitedMs;

  void tick(Placement placement, int self, long tickMs, Supplier<CompletableFuture<?>> newProbe) {
    if (!probe.isDone()) {
      waitedMs += tickMs;
      return;
    }
    waitedMs = 0;
    if (placement.memberships().values().stream().anyMatch(move -> move.learner() == self)) {
      probe = newProbe.get();
    }
  }

  boolean hangs() {
    return waitedMs >= PATIENCE_MS;
  }
}
