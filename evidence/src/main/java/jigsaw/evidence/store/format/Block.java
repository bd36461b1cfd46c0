package jigsaw.evidence.store.format;

import jigsaw.core.log.LogKind;

/** Consecutive entries of one log. Where two blocks overlap, the newer one counts. */
public sealed interface Block permits OpenBlock, StoredBlock {
  LogKind log();

  long first();

  long last();

  /** The earliest event time; 0 for markers. */
  long minTimeMs();

  /** The latest event time; 0 for markers. */
  long maxTimeMs();

  /**
   * No event of it happened earlier. That is before {@link #minTimeMs} if it has a late record, and
   * 0 if its index does not say.
   */
  long earliestMs();

  default boolean overlaps(LogKind other, long from, long through) {
    return log() == other && first() <= last() && first() <= through && from <= last();
  }

  default boolean isDuring(long fromMs, long toMs) {
    return minTimeMs() < toMs && maxTimeMs() >= fromMs;
  }

  /** The same, or it may have a late record of an event of that time. */
  default boolean tellsOf(long fromMs, long toMs) {
    return maxTimeMs() >= fromMs && (minTimeMs() < toMs || earliestMs() < toMs);
  }

  default long distanceTo(long number) {
    return Math.max(0, Math.max(first() - number, number - last()));
  }
}
