package jigsaw.decide.region.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Box;
import jigsaw.core.report.BorderNames;
import jigsaw.core.spec.Fix;

/**
 * An agent of another region, which is no guest here, may be in that box from that window on. The
 * places there wait until its row and its coverage have come.
 */
public record OutOfBoundsArea(
    String home, BorderNames.Log log, Fix centre, int radiusM, long window) {
  public Box box() {
    return Box.around(centre.latE7(), centre.lonE7(), radiusM);
  }

  void write(ByteWriter out) {
    centre.writeFields(out.text(home).text(log.agent()).varint(log.joinsMs()));
    out.varint(radiusM).varint(window);
  }

  static OutOfBoundsArea read(ByteReader in) {
    return new OutOfBoundsArea(
        in.text(),
        new BorderNames.Log(in.text(), in.varint()),
        Fix.readFields(in),
        in.index(),
        in.varint());
  }
}
