package jigsaw.wire.report;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A stream of reports, and how many of them are taken. */
public record StreamPosition(long stream, long through) {
  public static final StreamPosition NONE = new StreamPosition(ToShard.NO_STREAM, 0);

  /** Whether whoever has come this far has also passed the other position. */
  public boolean includes(StreamPosition other) {
    return other.equals(NONE) || (stream == other.stream && through >= other.through);
  }

  public void write(ByteWriter out) {
    out.varint(through);
    if (through > 0) {
      out.varint(stream);
    }
  }

  public static StreamPosition read(ByteReader in) {
    long through = in.varint();
    return through == 0 ? NONE : new StreamPosition(in.varint(), through);
  }
}
