package jigsaw.agent.spool;

import java.time.Instant;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;

/**
 * Finds whether the robot still has its whole log from some time on. It drops old copies for room.
 */
public final class KeptStamps {
  private final long fromMs;
  private final RangeSet lacking;

  public KeptStamps(long fromMs, long lastSeq) {
    this.fromMs = fromMs;
    lacking = RangeSet.of(0, lastSeq);
    lacking.remove(0, 0);
  }

  /** Takes each event that is kept, in any order. */
  public void add(Event event) {
    lacking.remove(event.timeMs() < fromMs ? 0 : event.seq(), event.seq());
  }

  /** Any later event may be a late record of that time, so none may be lacking. */
  public void requireWhole() {
    if (lacking.rangeCount() > 0) {
      throw new IllegalArgumentException(
          "the robot no longer has all of its log since %s, so it cannot tell which collects are new. Import only the rows and the time after its event %d"
              .formatted(Instant.ofEpochMilli(fromMs), lacking.last(lacking.rangeCount() - 1) + 1));
    }
  }
}
