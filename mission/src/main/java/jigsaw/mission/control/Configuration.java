package jigsaw.mission.control;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;

import jigsaw.wire.Placement;

/**
 * What the control group has decided.
 *
 * @param missions every version of the mission, oldest first
 */
public record Configuration(List<Mission> missions, Placement placement) {
  private static final int FORMAT = 1;

  public Configuration(Mission mission, Placement placement) {
    this(List.of(mission), placement);
  }

  /** The latest version of the mission. */
  public Mission mission() {
    return missions.getLast();
  }

  /** Rises with every change. */
  public long revision() {
    return missions.size() + placement.version();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    out.list(missions, (mission, to) -> to.blob(MissionCodec.encode(mission)));
    placement.write(out);
    return out.toBytes();
  }

  static Configuration decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "the configuration");
    return new Configuration(in.list(from -> MissionCodec.decode(from.blob())), Placement.read(in));
  }
}
