package jigsaw.consensus;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import jigsaw.consensus.log.Leader;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * Speaks for a member whose loop or disk is busy, from a thread and on a topic of its own. An
 * election would only give the same work to another, so being slow must not look like being dead.
 */
final class KeepAlive {
  /** A member that is busy for longer is taken for hung. */
  private static final long MOST_BUSY_NANOS = 2_000_000_000L;

  /**
   * A new leader is sent all that its predecessor left undone, so where one was too busy, so is the
   * next. Each change of leader therefore doubles a loop's time, until one has led for a while. Its
   * disk gets no more time.
   */
  private static final int MOST_DOUBLINGS = 3;

  private static final long SETTLED_NANOS = 30_000_000_000L;

  private final Peers peers;
  private final String topic;
  private final Loop thread;
  private final long beatNanos;
  private volatile List<Integer> others = List.of();
  private volatile long idleNanos;
  private volatile boolean stopped;
  private long syncedWrites;
  private volatile int doublings;
  private volatile long tickedNanos;
  private volatile LongSupplier diskNanos = () -> 0;
  private volatile long tickedDiskNanos;
  private int leader = Leader.NONE;
  private long ledSinceNanos;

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
   * @param loopsDiskNanos see {@link Loop#diskNanos}
   */
  void start(IntConsumer alive, BooleanSupplier heldByDisk, LongSupplier loopsDiskNanos) {
    diskNanos = loopsDiskNanos;
    peers.listen(topic, thread, (node, _, _) -> alive.accept(node));
    thread.execute(() -> check(heldByDisk));
  }

  /**
   * The member's loop calls this at each heartbeat. Its acknowledgements wait while it syncs, and
   * each sync counts by itself: a disk that ends one and begins the next is not hung.
   */
  void ticked(List<Integer> nowOthers, int nowLeader, boolean syncing, long nowSyncedWrites) {
    others = nowOthers;
    tickedNanos = thread.monotonicNanos();
    tickedDiskNanos = diskNanos.getAsLong();
    if (nowLeader != leader && nowLeader != Leader.NONE) {
      doublings = leader == Leader.NONE ? 0 : Math.min(doublings + 1, MOST_DOUBLINGS);
      leader = nowLeader;
      ledSinceNanos = tickedNanos;
    } else if (tickedNanos - ledSinceNanos > SETTLED_NANOS) {
      doublings = 0;
    }
    if (!syncing || nowSyncedWrites != syncedWrites) {
      syncedWrites = nowSyncedWrites;
      idleNanos = tickedNanos;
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
    long syncingNanos = tickedNanos - idleNanos;
    boolean diskHangs = syncingNanos + diskNanos.getAsLong() - tickedDiskNanos >= MOST_BUSY_NANOS;
    if (busyNanos > beatNanos * 3 / 2
        && busyNanos < (MOST_BUSY_NANOS << doublings)
        && !diskHangs
        && !heldByDisk.getAsBoolean()) {
      others.forEach(node -> peers.send(node, topic, new byte[1]));
    }
    thread.schedule(beatNanos / 1000, () -> check(heldByDisk));
  }
}
