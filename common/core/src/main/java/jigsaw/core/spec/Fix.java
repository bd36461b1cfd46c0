package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A position at a time. Degrees are scaled by 10^7. */
public record Fix(long timeMs, int latE7, int lonE7) {
  public static void write(@Nullable Fix fix, ByteWriter out) {
    out.bool(fix != null);
    if (fix != null) {
      fix.writeFields(out);
    }
  }

  public static @Nullable Fix read(ByteReader in) {
    return in.bool() ? readFields(in) : null;
  }

  public void writeFields(ByteWriter out) {
    out.varint(timeMs).int32(latE7).int32(lonE7);
  }

  public static Fix readFields(ByteReader in) {
    return new Fix(in.varint(), in.int32(), in.int32());
  }
}
