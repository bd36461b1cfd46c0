package jigsaw.shard.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The shards that this node's feeds have stopped hearing. A new reader is told of them at once, and
 * a query waits only briefly for one that has long been away. Any thread may call it.
 */
final class Outages {
  /** Long enough for an election, and so short that an answer without the shard comes in 3 s. */
  static final long PATIENCE_MS = 2800;

  /** Long enough to try each member, in case the shard has just come back. */
  private static final long BRIEF_PATIENCE_MS = 800;

  private static final long LONG_AWAY_NANOS = 5_000_000_000L;

  private final LongSupplier nanos;
  private final Map<Integer, Long> sinceNanos = new ConcurrentHashMap<>();

  Outages(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void noteSilence(int shard) {
    sinceNanos.putIfAbsent(shard, nanos.getAsLong());
  }

  void noteAnswer(int shard) {
    sinceNanos.remove(shard);
  }

  boolean has(int shard) {
    return sinceNanos.containsKey(shard);
  }

  long patienceMs(int shard) {
    long nowNanos = nanos.getAsLong();
    return nowNanos - sinceNanos.getOrDefault(shard, nowNanos) < LONG_AWAY_NANOS
        ? PATIENCE_MS
        : BRIEF_PATIENCE_MS;
  }
}
