package jigsaw.control;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.core.spec.Mission;
import jigsaw.wire.HistoryStamp;

/** What a node knows of the disk that it started from. Any thread may ask. */
public interface Start {
  long NOT_CONFIRMED = Long.MAX_VALUE;

  /** The latest revision at some time since the start, or {@link #NOT_CONFIRMED}. */
  long confirmedRevision();

  /** Completes, on any thread, with the latest revision at some time after this call. */
  default CompletableFuture<Long> confirmAgain() {
    return CompletableFuture.completedFuture(confirmedRevision());
  }

  /** See {@code Restores.lostMomentMs}. */
  default long lostMomentMs(long afterRevision, long throughRevision) {
    return Mission.NO_END;
  }

  /**
   * Has the cluster raise a restore's doubt, since a shard lacks the time of this progress token.
   */
  default void hasGoneBack(HistoryStamp progressToken) {}

  default boolean isFromBackup() {
    return false;
  }

  /** Whether it has run before, and has now started with no data. */
  default boolean wasEmptied() {
    return false;
  }

  /** The nodes of a region that is being added. They never join this one's Raft groups. */
  default List<Integer> outsiders() {
    return List.of();
  }
}
