package jigsaw.consensus.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An entry of a log. Of two logs that end at such entries, Raft prefers the one that is after. */
public record LogPosition(int term, long index) {
  public static final LogPosition NONE = new LogPosition(0, 0);

  /** After every entry. */
  public static final LogPosition UNKNOWN = new LogPosition(Integer.MAX_VALUE, 0);

  public boolean isAfter(LogPosition other) {
    return term == other.term ? index > other.index : term > other.term;
  }

  public void write(ByteWriter out) {
    out.int32(term).int64(index);
  }

  public static LogPosition read(ByteReader in) {
    return new LogPosition(in.int32(), in.int64());
  }
}
