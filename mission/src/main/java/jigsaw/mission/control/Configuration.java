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

  /** Leaves out the first mission, which is large and which every node is set up with. */
  void writeChanges(ByteWriter out) {
    out.u8(FORMAT)
        .list(
            missions.subList(1, missions.size()),
            (mission, to) -> to.blob(MissionCodec.encode(mission)));
    placement.write(out);
  }

  /** The configuration that {@link #writeChanges} wrote, if it is later than this one, or this. */
  Configuration orLater(ByteReader changes) {
    changes.version(FORMAT, "the configuration");
    List<Mission> versions = changes.list(in -> MissionCodec.decode(in.blob()));
    versions.addFirst(missions.getFirst());
    Configuration read = new Configuration(List.copyOf(versions), Placement.read(changes));
    return read.revision() > revision() ? read : this;
  }

  byte[] changes() {
    ByteWriter out = new ByteWriter();
    writeChanges(out);
    return out.toBytes();
  }
}
