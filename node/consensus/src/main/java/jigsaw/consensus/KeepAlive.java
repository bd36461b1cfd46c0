package jigsaw.consensus;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * Speaks for a member whose loop or disk is busy, from a thread and on a topic of its own. An
 * election would only give the same work to another, so being slow must not look like being dead.
 */
final class KeepAlive {
  /** A member that is busy for longer is taken for hung. */
  private static final long MOST_BUSY_NANOS = 2_000_000_000L;

  private final Peers peers;
  private final String topic;
  private final Loop thread;
  private final long beatNanos;
  private volatile List<Integer> others = List.of();
  private volatile long idleNanos;
  private volatile boolean stopped;
  private long syncedWrites;

  KeepAlive(Peers peers, String topic, Loop thread, int heartbeatMs) {
    this.peers = peers;
    this.topic = topic;
    this.thread = thread;
    beatNanos = heartbeatMs * 1_000_000L;
  }

  /**
   * Both callbacks run on this one's thread.
   *
   * @param alive gets each node that says it is busy
   * @param heldByDisk a loop that its own disk holds is not spoken for: another member would do
   *     better
   */
  void start(IntConsumer alive, BooleanSupplier heldByDisk) {
    peers.listen(topic, thread, (node, _, _) -> alive.accept(node));
    thread.execute(() -> check(heldByDisk));
  }

  /**
   * The member's loop calls this at each heartbeat. Its acknowledgements wait while it syncs, and
   * each sync counts by itself: a disk that ends one and begins the next is not hung.
   */
  void ticked(List<Integer> nowOthers, boolean syncing, long nowSyncedWrites) {
    others = nowOthers;
    if (!syncing || nowSyncedWrites != syncedWrites) {
      syncedWrites = nowSyncedWrites;
      idleNanos = thread.monotonicNanos();
    }
  }

  void stop() {
    stopped = true;
  }

  private void check(BooleanSupplier heldByDisk) {
    if (stopped) {
      return;
    }
    long busyNanos = thread.monotonicNanos() - idleNanos;
    if (busyNanos > beatNanos * 3 / 2
        && busyNanos < MOST_BUSY_NANOS
        && !heldByDisk.getAsBoolean()) {
      others.forEach(node -> peers.send(node, topic, new byte[1]));
    }
    thread.schedule(beatNanos / 1000, () -> check(heldByDisk));
  }
}
