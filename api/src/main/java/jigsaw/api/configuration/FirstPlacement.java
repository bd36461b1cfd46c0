package jigsaw.api.configuration;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Release;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;

/** The nodes with which a cluster was made, and the format that they wrote from the start. */
public record FirstPlacement(Placement placement, int format) {
  public static FirstPlacement of(Configuration first) {
    return new FirstPlacement(first.placement(), FormatSetting.of(first));
  }

  public Configuration configuration(Mission first) {
    return FormatSetting.with(new Configuration(first, placement), format);
  }

  /** The format follows the placement, where an agent of release 0.6.0 does not look. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    placement.write(out);
    return (format == Release.BASE_FORMAT ? out : out.varint(format)).toBytes();
  }

  public static FirstPlacement decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Placement placement = Placement.read(in);
    return new FirstPlacement(placement, in.remaining() == 0 ? Release.BASE_FORMAT : in.index());
  }
}
