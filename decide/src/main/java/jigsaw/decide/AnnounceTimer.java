package jigsaw.decide;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** When Unknowns are due although no window has just become overdue. */
final class AnnounceTimer {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long RETRY_MS = 1000;

  /** A backlog's seals come without such a pause, so it is not announced bit by bit. */
  private static final long PAUSE_MS = 2000;

  private long dueMs = NEVER;
  private long newsThen;

  long dueMs() {
    return dueMs;
  }

  void withheld(long nowMs) {
    dueMs = Math.min(dueMs, nowMs + RETRY_MS);
  }

  /** After the mission's end, only news changes who blocks. */
  boolean fires(long nowMs, boolean missionIsOver, long news) {
    if (missionIsOver && news != newsThen) {
      dueMs = nowMs + PAUSE_MS;
    }
    newsThen = news;
    boolean fires = nowMs >= dueMs;
    dueMs = fires ? NEVER : dueMs;
    return fires;
  }

  void write(ByteWriter out) {
    out.int64(dueMs).varint(newsThen);
  }

  void restore(ByteReader in) {
    dueMs = in.int64();
    newsThen = in.varint();
  }
}
