package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Cuts and joins sound events in {@link EventCodec} form without building them. Only the first of
 * each piece is encoded anew; the rest are copied.
 */
public final class EventRun {
  private final RowReader row = new RowReader();
  private final ByteWriter rows = new ByteWriter();
  private int count;
  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs;

  /** Passes over some of the rows that the reader has next, and takes at least one. */
  public EventRun add(ByteReader source, long passed, int taken) {
    long lastMs = row.timeMs;
    long lastLatE7 = row.latE7;
    long lastLonE7 = row.lonE7;
    row.open(source, EventCodec.ORIGIN);
    for (long left = passed; left >= 0; left--) {
      row.next();
    }
    rows.u8(row.head)
        .signed(row.timeMs - lastMs)
        .signed(row.latE7 - lastLatE7)
        .signed(row.lonE7 - lastLonE7);

    int from = row.valueStart;
    for (int left = taken; left > 0; left--) {
      minTimeMs = Math.min(minTimeMs, row.timeMs);
      maxTimeMs = Math.max(maxTimeMs, row.timeMs);
      if (left > 1) {
        row.next();
      }
    }
    rows.raw(row.bytes, from, row.position - from);
    count += taken;
    return this;
  }

  public EventBatch toBatch(int agent, long firstSeq) {
    return EventBatch.ofEncoded(agent, firstSeq, count, rows.toBytes());
  }

  public ByteWriter rows() {
    return rows;
  }

  public long minTimeMs() {
    return minTimeMs;
  }

  public long maxTimeMs() {
    return maxTimeMs;
  }
}
