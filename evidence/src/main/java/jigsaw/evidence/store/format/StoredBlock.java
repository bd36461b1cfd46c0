package jigsaw.evidence.store.format;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.LogKind;

/** An index entry: what a block holds, and where it lies in the segment of its generation. */
public record StoredBlock(
    LogKind log,
    long first,
    long last,
    long earliestMs,
    long minTimeMs,
    long maxTimeMs,
    long generation,
    long offset,
    int length)
    implements Block {
  /** Stands where index entries could not be read. It holds nothing. */
  public static final StoredBlock HOLE = new StoredBlock(LogKind.EVENTS, 1, 0, 0, 0, 0, 0, 0, 0);

  private static final LogKind[] LOGS = LogKind.values();

  /** Stands in place of the log for events whose {@link #earliestMs} is given. */
  private static final int EVENTS_WITH_EARLIEST = 2;

  private static final int MAX_LENGTH = 1 << 20;

  public boolean isHole() {
    return last < first;
  }

  public void write(ByteWriter out) {
    boolean withEarliest = earliestMs > 0 && FormatChange.INDEXED_LATE_RECORDS.isInUse();
    out.u8(withEarliest ? EVENTS_WITH_EARLIEST : log.ordinal());
    out.varint(first).varint(last - first + 1);
    out.varint(minTimeMs).varint(maxTimeMs - minTimeMs);
    if (withEarliest) {
      out.varint(minTimeMs - earliestMs);
    }
    out.varint(generation).varint(offset).varint(length);
  }

  public static StoredBlock read(ByteReader in) {
    int form = in.index(EVENTS_WITH_EARLIEST + 1);
    LogKind log = form == EVENTS_WITH_EARLIEST ? LogKind.EVENTS : LOGS[form];
    long first = in.varint();
    long last = first + in.index() - 1;
    long minTimeMs = in.varint();
    long maxTimeMs = minTimeMs + in.varint();
    long earliestMs = form == EVENTS_WITH_EARLIEST ? minTimeMs - in.varint() : 0;
    return new StoredBlock(
        log,
        first,
        last,
        earliestMs,
        minTimeMs,
        maxTimeMs,
        in.varint(),
        in.varint(),
        in.index(MAX_LENGTH));
  }
}
