package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A position at a time. Degrees are scaled by 10^7.
 *
 * @param radiusM how far from there the agent may have been. Only an operator's word has one
 */
public record Fix(long timeMs, int latE7, int lonE7, int radiusM) {
  /** Stands where a latitude would, and puts the radius first. */
  private static final int HAS_RADIUS = Integer.MIN_VALUE;

  public Fix(long timeMs, int latE7, int lonE7) {
    this(timeMs, latE7, lonE7, 0);
  }

  /** The same, if it is known to have held no later than that. */
  public Fix heldOnlyUntil(long untilMs) {
    return timeMs <= untilMs ? this : new Fix(untilMs, latE7, lonE7, radiusM);
  }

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
    out.varint(timeMs);
    if (radiusM > 0) {
      out.int32(HAS_RADIUS).varint(radiusM);
    }
    out.int32(latE7).int32(lonE7);
  }

  public static Fix readFields(ByteReader in) {
    long timeMs = in.varint();
    int first = in.int32();
    int radiusM = first == HAS_RADIUS ? in.index() : 0;
    return new Fix(timeMs, first == HAS_RADIUS ? in.int32() : first, in.int32(), radiusM);
  }
}
