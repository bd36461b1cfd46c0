package jigsaw.regions.mirror;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.RegionSplit;
import jigsaw.wire.Placement;

/** Which region mirrors which, and on which nodes. */
public final class Partners {
  private Partners() {}

  /** Its partner if that is still fit, or else the next fit region; empty if there is none. */
  public static String fitFor(RegionMap.Region region, RegionMap regionMap) {
    List<RegionMap.Region> ring = new ArrayList<>(regionMap.regions());
    Collections.rotate(ring, -regionMap.names().indexOf(region.name()));
    return Stream.concat(regionMap.region(region.partner()).stream(), ring.stream())
        .filter(other -> mayMirror(other, region))
        .map(RegionMap.Region::name)
        .findFirst()
        .orElse("");
  }

  /** The region's own entry as it should be, after a take-over of it or of its partner. */
  static RegionMap.Region proper(Configuration configuration) {
    RegionMap.Region own = own(configuration);
    List<String> hosts = configuration.regionMap().hostsOf(own);
    String stated = inService(own).anyMatch(Placement.Node::isStandIn) ? own.host() : own.name();
    String host = hosts.isEmpty() || hosts.contains(stated) ? stated : hosts.getFirst();
    return new RegionMap.Region(
        own.name(),
        own.nodes(),
        own.placementVersion(),
        fitFor(own, configuration.regionMap()),
        own.epoch(),
        host,
        own.shownUntilMs(),
        own.splitRecord());
  }

  public static RegionMap.Region own(Configuration configuration) {
    return configuration
        .regionMap()
        .region(configuration.region())
        .orElseThrow()
        .placedBy(RegionSplit.published(configuration));
  }

  /** Its region map, with the region's own nodes as they are now. */
  public static RegionMap regionMapOf(Configuration configuration) {
    return configuration.regionMap().isRegional()
        ? configuration.regionMap().with(own(configuration))
        : RegionMap.NONE;
  }

  /** The placement's version rises too, since other regions take the entry with the higher one. */
  static Outcome rename(Configuration current) {
    if (proper(current).equals(own(current))) {
      throw new RefusedChangeException("its partner is fit");
    }
    Configuration next =
        current.withPlacement(current.placement().withNodes(current.placement().nodes()));
    RegionMap.Region proper = proper(next);
    return new Outcome(
        next.withRegionMap(next.regionMap().with(proper)),
        List.of(
            proper.partner().isEmpty()
                ? "no region mirrors it"
                : "region " + proper.partner() + " mirrors it"));
  }

  /**
   * By node of the region, the partner's node that keeps its image. Nodes of equal index go
   * together, so that replacing one moves few images, and the others go where there are fewest.
   */
  static Map<Integer, Integer> keepers(RegionMap.Region region, RegionMap.Region partner) {
    List<Integer> candidates = indexesOf(partner);
    Map<Integer, Integer> keepers = new TreeMap<>();
    indexesOf(region).stream()
        .filter(candidates::contains)
        .forEach(node -> keepers.put(node, node));
    for (int node : indexesOf(region)) {
      candidates.stream()
          .min(Comparator.comparingInt(keeper -> Collections.frequency(keepers.values(), keeper)))
          .ifPresent(keeper -> keepers.putIfAbsent(node, keeper));
    }
    return keepers;
  }

  public static Stream<Placement.Node> inService(RegionMap.Region region) {
    return region.nodes().stream().filter(node -> !node.isRevoked());
  }

  /** It must have machines of its own, which the other does not use. */
  private static boolean mayMirror(RegionMap.Region partner, RegionMap.Region region) {
    Set<String> used =
        inService(region)
            .map(node -> Placement.Node.certifiedAs(node.name()))
            .collect(Collectors.toSet());
    return !partner.name().equals(region.name())
        && inService(partner).noneMatch(node -> node.isStandIn() || used.contains(node.name()));
  }

  private static List<Integer> indexesOf(RegionMap.Region region) {
    return inService(region).map(region.nodes()::indexOf).toList();
  }
}
