package jigsaw.client;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.api.region.RegionMap;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Brings a cluster's folder up to the regions that have been added since it was written or copied.
 */
public final class NewRegions {
  private static final Logger LOG = LoggerFactory.getLogger(NewRegions.class);

  private NewRegions() {}

  static boolean areIn(Mission told, ClusterFolder folder) {
    // A robot's folder has one region's files, and knows of no other.
    boolean isRobots = folder.mission().homes().isSlice() && folder.regions().isEmpty();
    return !isRobots && !folder.regions().containsAll(told.homes().ofRegion().values());
  }

  /**
   * Asks the nodes that the folder stands for.
   *
   * @throws UnreachableException if a side of some split is away, or the split has not ended
   */
  public static void keep(ClusterFolder folder) {
    RegionMap told = regionMapKnownTo(folder);
    Map<String, ClusterClient> sides = new TreeMap<>();
    for (RegionMap.Region entry : told.regions()) {
      if (!folder.regions().contains(entry.name())
          || !folder.regions().containsAll(told.splitOffFrom(entry.name()))) {
        ClusterClient side =
            new ClusterClient(
                    folder.mission(),
                    folder.placement().withNodes(entry.nodes()).withVersion(0),
                    folder.trust().sslContext(),
                    folder.forReading())
                .refreshed();
        if (!side.mission().homes().own().equals(entry.name())
            || !side.placement()
                .nodes()
                .containsAll(entry.nodes().stream().filter(Placement.Node::hasDeparted).toList())) {
          throw new UnreachableException("region " + entry.name() + " is still being split");
        }
        sides.put(entry.name(), side);
      }
    }
    if (!sides.isEmpty()) {
      folder.split(told, sides);
    }
  }

  /** A reader can do without, and its folder may be read-only. */
  public static void tryToKeep(ClusterFolder folder) {
    try {
      keep(folder);
    } catch (UnreachableException | RefusedException | InputException | UncheckedIOException e) {
      LOG.debug("the folder stays as it is", e);
    }
  }

  /** As the nodes that the folder stands for know it now. */
  public static RegionMap regionMapKnownTo(ClusterFolder folder) {
    return regionMapIn(regionMapOf(folder));
  }

  public static RegionMap regionMapIn(JsonNode document) {
    return RegionMap.decode(document.path("atlas").binaryValue());
  }

  /** The document of {@code /v1/regionMap}. */
  public static JsonNode regionMapOf(ClusterFolder folder) {
    NodeRequests requests =
        new NodeRequests(
            folder.latestPlacement().nodes(), folder.trust().sslContext(), folder.forReading());
    return new Failover(requests)
        .ask(List.of(), node -> requests.get(node, NodeRequests.target("atlas")));
  }
}
