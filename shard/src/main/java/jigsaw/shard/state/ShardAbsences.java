package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.List;
import jigsaw.schema.shard.StoredShardAbsence;
import jigsaw.schema.shard.StoredSnapshotHead;
import jigsaw.wire.Cursor;

/**
 * The times in which all of a shard was away. Its machines may have gone back to snapshots in any
 * of them, and nothing that they hold would show it. So the feed skips positions after each, and a
 * reader who has one of those misses nothing. It raises no doubt: anybody can make a cursor up.
 */
public final class ShardAbsences {
  private static final int MOST_KEPT = 256;

  private final List<StoredShardAbsence> absences = new ArrayList<>();

  void add(long fromMs, long firstPosition, long endPosition) {
    if (absences.size() == MOST_KEPT) {
      absences.removeFirst();
    }
    absences.add(
        StoredShardAbsence.newBuilder()
            .setFromMs(fromMs)
            .setFirstPosition(firstPosition)
            .setEndPosition(endPosition)
            .build());
  }

  /** How far back the shard may have gone, given a moment of the history that was lost. */
  public long wentBackToMs(long lostMs) {
    return absences.stream()
        .filter(absence -> endMs(absence) > lostMs)
        .mapToLong(StoredShardAbsence::getFromMs)
        .reduce(lostMs, Math::min);
  }

  /** Whether the shard was away at that time. */
  boolean hold(long timeMs) {
    return absences.stream().anyMatch(one -> one.getFromMs() < timeMs && timeMs < endMs(one));
  }

  ShardAbsences copy() {
    ShardAbsences copy = new ShardAbsences();
    copy.absences.addAll(absences);
    return copy;
  }

  private static long endMs(StoredShardAbsence absence) {
    return absence.getEndPosition() / Cursor.POSITIONS_PER_MS;
  }

  StoredSnapshotHead.Builder write(StoredSnapshotHead.Builder head) {
    return head.addAllAbsences(absences);
  }

  void restore(StoredSnapshotHead head) {
    absences.clear();
    absences.addAll(head.getAbsencesList());
  }
}
