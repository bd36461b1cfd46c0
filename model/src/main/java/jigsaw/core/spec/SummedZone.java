package jigsaw.core.spec;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * A zone that some regions sum up for its owner. That then needs no row of their agents. One
 * <em>delegate</em> stands for all those of a region: a guest that never serves, whose totals and
 * doubts are the region's, and whose event numbers are seconds since the epoch.
 *
 * @param owner only its slice has the delegates, so a zone of that name is summed nowhere else
 * @param regions those that sum it, under whatever terms it comes to have
 */
public record SummedZone(String rule, String place, String owner, List<String> regions) {
  /**
   * A zone with more guests is summed. A record names each guest that it awaits or rests on, which
   * is worth their rows up to about this many.
   */
  public static final int MOST_GUESTS = 10_000;

  private static final String PREFIX = "region:";

  /** The name of the region's delegate, and of its squad. */
  public static String delegateOf(String region) {
    return PREFIX + region;
  }

  public static boolean isDelegate(String agent) {
    return agent.startsWith(PREFIX);
  }

  /** For a delegate's name. */
  public static String regionOf(String delegate) {
    return delegate.substring(PREFIX.length());
  }

  void write(ByteWriter out) {
    out.text(rule).text(place).text(owner).list(regions, (region, to) -> to.text(region));
  }

  static SummedZone read(ByteReader in) {
    return new SummedZone(in.text(), in.text(), in.text(), in.list(ByteReader::text));
  }
}
