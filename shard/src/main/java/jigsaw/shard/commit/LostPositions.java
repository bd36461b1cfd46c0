package jigsaw.shard.commit;

import java.util.List;
import jigsaw.control.Start;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.ledger.FeedTail;
import jigsaw.wire.Cursor;

/**
 * How far the feed's positions may have been given out in a history that was lost. Any member may
 * come to lead, so one that started from a backup tells the others. The shard's loop owns it.
 */
public final class LostPositions {

  /**
   * Far longer than an election. A shard whose time leaps by this may have gone back to snapshots
   * of running machines, with no restart.
   */
  static final long LEAP_MS = 10_000;

  private static final int FORMAT = 1;

  private final Peers peers;
  private final String topic;
  private final FeedTail feed;
  private final Loop loop;
  private final boolean emptied;
  private final long startedNanos;
  private long end;
  private long endAfterAbsence;
  private long absentSinceMs;
  private long presumedInTerm = -1;
  private volatile boolean skipped;

  public LostPositions(Peers peers, int shard, Loop loop, FeedTail feed, Start start) {
    boolean fromBackup = start.isFromBackup();
    emptied = start.wasEmptied();
    this.loop = loop;
    startedNanos = loop.monotonicNanos();
    this.peers = peers;
    this.feed = feed;
    topic = "lost-positions-" + shard;
    end = fromBackup ? loop.wallMs() * Cursor.POSITIONS_PER_MS : 0;
    skipped = !fromBackup;
    peers.listen(topic, loop, (_, _, message) -> hear(new ByteReader(message)));
  }

  private void hear(ByteReader in) {
    in.version(FORMAT, "a message about a restore");
    end = Math.max(end, in.varint());
  }

  /** The shard has lost something that it had committed. One skip in a term covers all of it. */
  public void presume(long term) {
    if (term != presumedInTerm) {
      presumedInTerm = term;
      end = Math.max(end, loop.wallMs() * Cursor.POSITIONS_PER_MS);
    }
  }

  /** Founders hold nothing too, and have lost nothing. */
  public void presumeAfterStartFromMinority(boolean overridden) {
    if (overridden || emptied) {
      end = Math.max(end, loop.wallMs() * Cursor.POSITIONS_PER_MS);
    }
  }

  /** For a leader. If it was emptied and no member had records to give it, all were emptied. */
  void presumeIfAllWereEmptied(long term) {
    if (emptied && feed.end() == 0) {
      presume(term);
    }
  }

  /**
   * For a leader that has yet to decide. See {@code ShardAbsences}.
   *
   * @param decidedMs the shard's time
   * @param othersRanOn whether this member has joined others that were running
   */
  void presumeIfAllWereAway(long decidedMs, boolean othersRanOn) {
    long awayMs = loop.wallMs() - decidedMs;
    boolean sinceStart = awayMs > (loop.monotonicNanos() - startedNanos) / 1_000_000;
    if (decidedMs != absentSinceMs && (awayMs > LEAP_MS || (sinceStart && !othersRanOn))) {
      absentSinceMs = decidedMs;
      // A take-over relies on positions that are not ahead of the time, unless a clock was wrong.
      long byTime = loop.wallMs() * Cursor.POSITIONS_PER_MS;
      endAfterAbsence =
          feed.end() < byTime ? byTime : feed.end() + awayMs * Cursor.POSITIONS_PER_MS;
    }
  }

  /** The position after the last that may be lost. */
  long end() {
    return Math.max(end, endAfterAbsence);
  }

  boolean lieAhead() {
    return feed.end() < end;
  }

  /** Whether a shard at that time has yet to skip for its absence. Another leader may have. */
  boolean followAbsence(long decidedMs) {
    return decidedMs == absentSinceMs && feed.end() < endAfterAbsence;
  }

  /** Whether the feed had skipped them at the last {@link #tell}. Any thread may ask. */
  public boolean wereSkipped() {
    return skipped;
  }

  public void tell(List<Integer> nodes) {
    skipped = !lieAhead();
    if (!skipped) {
      byte[] message = new ByteWriter().u8(FORMAT).varint(end).toBytes();
      nodes.forEach(node -> peers.send(node, topic, message));
    }
  }
}
