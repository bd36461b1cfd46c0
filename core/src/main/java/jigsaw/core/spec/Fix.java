package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A position at a time. Degrees are scaled by 10^7. */
public record Fix(long timeMs, int latE7, int lonE7) {
  public static void write(@Nullable Fix fix, ByteWriter out) {
    out.bool(fix != null);
    if (fix != null) {
      out.varint(fix.timeMs).int32(fix.latE7).int32(fix.lonE7);
    }
  }

  public static @Nullable Fix read(ByteReader in) {
    return in.bool() ? new Fix(in.varint(), in.int32(), in.int32()) : null;
  }
}
