package jigsaw.node.http.reads;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.Founding;
import jigsaw.core.region.MissionFork;
import jigsaw.core.sample.Borderland;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Mission;
import jigsaw.local.Layout;
import jigsaw.wire.Placement;

/** The ways in which the regions of {@link Borderland} can lie on nodes. */
public enum ClusterShape {
  PLAIN,
  REGIONAL,
  /** East has no nodes, and is homed on west's. */
  HOSTING,
  /** Far has left a plain cluster, whose nodes are now called west. */
  SPLIT;

  private static final List<Layout.Machine> MACHINES =
      Collections.nCopies(3, new Layout.Machine("127.0.0.1", "local"));

  /** The first is west's home. */
  public List<Configuration> homesOf(Mission mission) {
    Placement nodes = Layout.of(mission, MACHINES, 7400, 1);
    return switch (this) {
      case PLAIN -> List.of(new Configuration(mission, nodes));
      case REGIONAL -> founded(mission, Borderland.REGIONS);
      case HOSTING -> founded(mission, List.of("west", "far"));
      case SPLIT ->
          Stream.of("west", "far")
              .map(new MissionFork(mission, Territory.NONE, "far", "west", true)::slice)
              .map(slice -> new Configuration(slice, nodes))
              .toList();
    };
  }

  private static List<Configuration> founded(Mission mission, List<String> withNodes) {
    SequencedMap<String, List<Layout.Machine>> machines = new LinkedHashMap<>();
    withNodes.forEach(region -> machines.put(region, MACHINES));
    return Founding.of(mission, Layout.ofRegions(machines, 7400), 1).regions();
  }
}
