package jigsaw.consensus;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An entry of a log. Of two logs that end at such entries, Raft prefers the one that is after. */
record LogPosition(int term, long index) {
  static final LogPosition NONE = new LogPosition(0, 0);

  /** After every entry. */
  static final LogPosition UNKNOWN = new LogPosition(Integer.MAX_VALUE, 0);

  boolean isAfter(LogPosition other) {
    return term == other.term ? index > other.index : term > other.term;
  }

  void write(ByteWriter out) {
    out.int32(term).int64(index);
  }

  static LogPosition read(ByteReader in) {
    return new LogPosition(in.int32(), in.int64());
  }
}
