package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Joins batches into one run in {@link EventCodec} form without building their events. Only the
 * first event that is taken from a batch is encoded anew; the rest are copied.
 */
public final class EventRun {
  private final ByteWriter rows = new ByteWriter();
  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs;
  private long lastTimeMs;
  private long lastLatE7;
  private long lastLonE7;

  /** The events of a sound batch that have yet to be taken. */
  public static final class Source {
    private final byte[] bytes;
    private final ByteReader in;
    private long timeMs;
    private long latE7;
    private long lonE7;

    /** Takes what {@link EventBatch#write} gave. */
    public Source(byte[] bytes, int offset, int length) {
      this.bytes = bytes;
      in = new ByteReader(bytes, offset, length);
      in.varint();
      in.varint();
    }

    private int readChanges() {
      int head = in.u8();
      timeMs += in.signed();
      latE7 += in.signed();
      lonE7 += in.signed();
      return head;
    }

    private void skipRest(int head) {
      if ((head & EventCodec.HAS_VALUE) != 0) {
        in.varint();
      }
      EventCodec.skipTexts(head, in);
    }
  }

  /** Takes one event, and more while the run is shorter than {@code untilBytes}; says how many. */
  public int take(Source source, int untilBytes) {
    int head = source.readChanges();
    rows.u8(head)
        .signed(source.timeMs - lastTimeMs)
        .signed(source.latE7 - lastLatE7)
        .signed(source.lonE7 - lastLonE7);
    int from = source.in.position();
    int stop = from + Math.min(source.in.remaining(), untilBytes - rows.size());
    int taken = 1;
    while (true) {
      source.skipRest(head);
      minTimeMs = Math.min(minTimeMs, source.timeMs);
      maxTimeMs = Math.max(maxTimeMs, source.timeMs);
      if (source.in.position() >= stop) {
        break;
      }
      head = source.readChanges();
      taken++;
    }
    rows.raw(source.bytes, from, source.in.position() - from);
    lastTimeMs = source.timeMs;
    lastLatE7 = source.latE7;
    lastLonE7 = source.lonE7;
    return taken;
  }

  /** Cuts a batch from the sound rows that the reader has next, after passing over some. */
  public static EventBatch cut(int agent, long firstSeq, int count, long passed, ByteReader rows) {
    Event first = EventCodec.read(firstSeq, EventCodec.skip(passed, rows), rows);
    int start = rows.position();
    EventCodec.skip(count - 1, first, rows);
    ByteWriter out = new ByteWriter(64 + rows.position() - start);
    EventCodec.write(first, EventCodec.ORIGIN, out);
    return EventBatch.ofEncoded(agent, firstSeq, count, out.raw(rows.readSince(start)).toBytes());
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
