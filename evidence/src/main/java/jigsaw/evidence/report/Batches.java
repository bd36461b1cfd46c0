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
  /** Pieces that pass a closed batch get one part in so many of each report. */
  private static final int PIECES_SHARE_DIVISOR = 2;

  /**
   * The same for minor facts. A total is raised again and again, so with a larger share a slow
   * shard would get little else.
   */
  private static final int MINOR_SHARE_DIVISOR = 4;

  /** They pass no more often than this, so that they have time to merge. */
  private static final long PASS_EVERY_MS = 100;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private WindowedOutbox open;
  private WindowedOutbox closed;
  private long openDueMs = NOT_DUE;
  private long closedDueMs;

  // How many of the open batch's facts may pass the closed one.
  private int passingPieces;
  private int passingMinor;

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
    if (!closed.isEmpty() && nowMs - passedMs >= PASS_EVERY_MS) {
      passedMs = nowMs;
      passingPieces = open.pieceCount();
      passingMinor = open.liveMinorCount();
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
      passingPieces = 0;
      passingMinor = 0;
    } else {
      int pieces = Math.min(passingPieces, mostItems / PIECES_SHARE_DIVISOR);
      int minor = Math.min(passingMinor, mostItems / MINOR_SHARE_DIVISOR);
      open.movePressingFacts(pieces, minor, closed);
      passingPieces -= pieces;
      passingMinor -= minor;
      openDueMs = open.isEmpty() ? NOT_DUE : openDueMs;
    }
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
