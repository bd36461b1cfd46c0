package jigsaw.store;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.LogKind;

/** An index entry: what a block holds, and where it lies in the segment of its generation. */
record StoredBlock(
    LogKind log,
    long first,
    long last,
    long minTimeMs,
    long maxTimeMs,
    long generation,
    long offset,
    int length)
    implements Block {
  /** Stands where index entries could not be read. It holds nothing. */
  static final StoredBlock HOLE = new StoredBlock(LogKind.EVENTS, 1, 0, 0, 0, 0, 0, 0);

  private static final LogKind[] LOGS = LogKind.values();
  private static final int MAX_LENGTH = 1 << 20;

  boolean isHole() {
    return last < first;
  }

  void write(ByteWriter out) {
    out.choice(log).varint(first).varint(last - first + 1);
    out.varint(minTimeMs).varint(maxTimeMs - minTimeMs);
    out.varint(generation).varint(offset).varint(length);
  }

  static StoredBlock read(ByteReader in) {
    LogKind log = in.choice(LOGS);
    long first = in.varint();
    long last = first + in.index() - 1;
    long minTimeMs = in.varint();
    long maxTimeMs = minTimeMs + in.varint();
    return new StoredBlock(
        log, first, last, minTimeMs, maxTimeMs, in.varint(), in.varint(), in.index(MAX_LENGTH));
  }
}
