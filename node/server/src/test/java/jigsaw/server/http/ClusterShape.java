package jigsaw.server.http;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.Layout;
import jigsaw.core.region.Ground;
import jigsaw.core.region.MissionFork;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Founding;
import jigsaw.wire.Placement;

/** The ways in which the regions of {@link Borderland} can lie on nodes. */
enum ClusterShape {
  PLAIN,
  REGIONAL,
  /** East has no nodes, and is homed on west's. */
  HOSTING,
  /** Far has left a plain cluster, whose nodes are now called west. */
  SPLIT;

  /** The first is west's home. */
  List<Configuration> homesOf(Mission mission) {
    Placement nodes = Layout.local(mission, 3, 7400, 1);
    return switch (this) {
      case PLAIN -> List.of(new Configuration(mission, nodes));
      case REGIONAL -> founded(mission, Borderland.REGIONS);
      case HOSTING -> founded(mission, List.of("west", "far"));
      case SPLIT ->
          Stream.of("west", "far")
              .map(new MissionFork(mission, Ground.NONE, "far", "west", true)::slice)
              .map(slice -> new Configuration(slice, nodes))
              .toList();
    };
  }

  private static List<Configuration> founded(Mission mission, List<String> withNodes) {
    return Founding.of(mission, Layout.localRegions(withNodes, 7400), 1).regions();
  }
}
