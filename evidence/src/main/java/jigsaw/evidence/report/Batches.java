package jigsaw.evidence.report;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;

/**
 * All that a stream has yet to send, in two batches. The <i>open</i> one gathers what the folds
 * give, and merges it. The <i>closed</i> one is leaving, as fast as the shard's credit allows.
 *
 * <p>Coverage leaves last in its batch, and a batch is closed only once the one before has left. So
 * coverage follows every fact that was given before it. It does not wait for later facts, which
 * never stop coming while a shard is behind. Pieces, and all facts of the live windows, may still
 * pass it, by joining the closed batch.
 */
final class Batches {
  /**
   * For each fact that has passed, so many items leave before any more may pass. A total is raised
   * again and again, so with no such bound a slow shard would get little else.
   */
  private static final int TAKEN_PER_PASSED = 4;

  /** Of each kind at a time, so that passing holds the stripe for under a millisecond. */
  private static final int MOST_PASSING = 2048;

  /** They pass no more often than this, so that they have time to merge. */
  private static final long PASS_EVERY_MS = 100;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private WindowedOutbox open;
  private WindowedOutbox closed;
  private long openDueMs = NOT_DUE;
  private long closedDueMs;

  /** How many items must leave before the next facts may pass. */
  private int owedItems;

  private long passedMs = Long.MIN_VALUE / 2;

  Batches(WindowRanks windows) {
    open = new WindowedOutbox(windows);
    closed = new WindowedOutbox(windows);
  }

  WindowedOutbox open() {
    return open;
  }

  /** What has gathered until now is due to leave. */
  void release(long nowMs) {
    if (!open.isEmpty()) {
      openDueMs = Math.min(openDueMs, nowMs);
    }
    if (!closed.isEmpty() && owedItems == 0 && nowMs - passedMs >= PASS_EVERY_MS) {
      passedMs = nowMs;
      int before = closed.size();
      open.movePressingFacts(MOST_PASSING, closed);
      owedItems = TAKEN_PER_PASSED * (closed.size() - before);
      openDueMs = open.isEmpty() ? NOT_DUE : openDueMs;
    }
  }

  boolean hasDue() {
    return openDueMs != NOT_DUE || !closed.isEmpty();
  }

  /** For how long the oldest of what waits has been due. */
  long overdueMs(long nowMs) {
    return Math.max(0, nowMs - (closed.isEmpty() ? Math.min(openDueMs, nowMs) : closedDueMs));
  }

  /** Removes the next report. Call it only while something {@linkplain #hasDue is due}. */
  Report take(int mostItems) {
    if (closed.isEmpty()) {
      WindowedOutbox emptied = closed;
      closed = open;
      open = emptied;
      closedDueMs = openDueMs;
      openDueMs = NOT_DUE;
      owedItems = 0;
    }
    owedItems = Math.max(0, owedItems - mostItems);
    return closed.take(mostItems);
  }

  /** Takes back a report that could not be sent. */
  void putBack(Report report) {
    closed.addAll(report);
  }

  void copyLiveFacts(HotPlaces places, Consumer<Fact> taker) {
    closed.copyLiveFacts(places, taker);
    open.copyLiveFacts(places, taker);
  }

  int size() {
    return open.size() + closed.size();
  }

  List<Report> peek() {
    return List.of(closed.peek(), open.peek());
  }

  void dropCoverage() {
    closed.rest.dropCoverage();
    open.rest.dropCoverage();
    openDueMs = open.isEmpty() ? NOT_DUE : openDueMs;
  }

  void clear() {
    closed.clear();
    open.clear();
    openDueMs = NOT_DUE;
  }
}
