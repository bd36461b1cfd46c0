package jigsaw.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.wire.Placement;

/**
 * Finds out whether this node's disk hangs, or is too full to take more work. It stays so after a
 * move to it is cancelled, so that the node is not chosen again before its disk is fit.
 */
final class DiskWatch {
  private static final long PATIENCE_MS = 10_000;

  /** To erase a copy that did not fit gives back the old room, which is tried again after this. */
  private static final long RETRY_MS = 600_000;

  private static final long UNKNOWN = Long.MAX_VALUE;

  enum State {
    FIT,
    FULL,
    HUNG
  }

  private CompletableFuture<Long> probe = CompletableFuture.completedFuture(UNKNOWN);
  private volatile long waitedMs;
  private long fullForMs;
  private long mostRoomBytes;

  /** A probe gives the room that is left for evidence, once the disk has answered. */
  void tick(
      Placement placement, int self, long tickMs, Supplier<CompletableFuture<Long>> newProbe) {
    if (!probe.isDone()) {
      long beforeMs = waitedMs;
      waitedMs = beforeMs + tickMs;
      return;
    }
    waitedMs = 0;
    boolean learning =
        placement.memberships().values().stream().anyMatch(move -> move.learner() == self);
    long roomBytes = probe.isCompletedExceptionally() ? UNKNOWN : probe.resultNow();
    if (learning) {
      mostRoomBytes = Math.max(mostRoomBytes, roomBytes == UNKNOWN ? 0 : roomBytes);
    }
    boolean tooSmall =
        !learning && isFull() && fullForMs < RETRY_MS && roomBytes / 2 <= mostRoomBytes;
    fullForMs = roomBytes < 0 || tooSmall ? fullForMs + tickMs : 0;
    if (!learning && !isFull()) {
      mostRoomBytes = 0;
    }
    probe = newProbe.get();
  }

  /** Any thread may ask. */
  boolean hangs() {
    return waitedMs >= PATIENCE_MS;
  }

  State state() {
    return hangs() ? State.HUNG : isFull() ? State.FULL : State.FIT;
  }

  private boolean isFull() {
    return fullForMs >= PATIENCE_MS;
  }
}
