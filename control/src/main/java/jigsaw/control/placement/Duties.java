package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.wire.Placement;

/**
 * All that a node's machine does for other regions, which its own region's placement does not show.
 * Whatever would stop, revoke or wipe the machine asks this.
 *
 * @param standIns the lost nodes of other regions that its process runs
 * @param mirrored the regions of which it may keep an image
 */
public record Duties(List<StandIn> standIns, List<String> mirrored) {
  /** A node in service, such as {@code n1@n4}, and the region that it belongs to. */
  public record StandIn(String region, String name) {}

  /** Of the node of that name, which is in that region. */
  public static Duties of(String node, String region, RegionMap regionMap) {
    List<StandIn> standIns = new ArrayList<>();
    List<String> mirrored = new ArrayList<>();
    for (RegionMap.Region other : regionMap.regions()) {
      other.nodes().stream()
          .filter(one -> one.isStandIn() && !one.isRevoked() && processOf(one).equals(node))
          .forEach(one -> standIns.add(new StandIn(other.name(), one.name())));
      if (other.partner().equals(region)) {
        mirrored.add(other.name());
      }
    }
    return new Duties(List.copyOf(standIns), List.copyOf(mirrored));
  }

  public static Duties of(String node, Configuration known) {
    return of(node, known.region(), known.regionMap());
  }

  /** Why the node of that name must stay, and how to free it; empty if it runs no stand-in. */
  public Optional<String> whyItHosts(String node) {
    return standIns.stream()
        .findFirst()
        .map(
            one ->
                "%s runs %s, which holds data of region %s. Hand that region back first, or add a node to it and drain %s"
                    .formatted(node, one.name, one.region, one.name));
  }

  /** A stand-in that runs in the same process as another member of one of its squads or groups. */
  public static Optional<Placement.Node> doubledStandIn(Placement placement) {
    return placement
        .sets()
        .flatMap(
            set -> {
              Set<String> processes = new HashSet<>();
              return set.stream()
                  .map(placement.nodes()::get)
                  .filter(node -> !processes.add(processOf(node)));
            })
        .findFirst();
  }

  /** The name of the node whose process runs it, which is its own unless it is a stand-in. */
  static String processOf(Placement.Node node) {
    return Placement.Node.certifiedAs(node.name());
  }
}
