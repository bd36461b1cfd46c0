package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A roster's range: the agent never goes further than this from its base. */
public record RangeLimit(int baseLatE7, int baseLonE7, double rangeM) {
  void write(ByteWriter out) {
    out.signed(baseLatE7).signed(baseLonE7).float64(rangeM);
  }

  static RangeLimit read(ByteReader in) {
    return new RangeLimit((int) in.signed(), (int) in.signed(), in.float64());
  }

  /** The same range from a base that is known only within its radius; none if it is not known. */
  @Nullable RangeLimit around(@Nullable Fix base) {
    return base == null
        ? null
        : new RangeLimit(base.latE7(), base.lonE7(), rangeM + base.radiusM());
  }

  public boolean sharesBaseWith(RangeLimit other) {
    return baseLatE7 == other.baseLatE7 && baseLonE7 == other.baseLonE7;
  }
}
