package jigsaw.core.report;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** A series of non-negative numbers, each written as its difference from the one before. */
public final class Column {
  private long last;

  public void write(long value, ByteWriter out) {
    out.signed(value - last);
    last = value;
  }

  public long read(ByteReader in) {
    last += in.signed();
    if (last < 0) {
      throw new MalformedException("a number is negative, at byte " + in.position());
    }
    return last;
  }

  public int readIndex(ByteReader in) {
    if (read(in) >= Integer.MAX_VALUE) {
      throw new MalformedException(last + " is no index, at byte " + in.position());
    }
    return (int) last;
  }
}
