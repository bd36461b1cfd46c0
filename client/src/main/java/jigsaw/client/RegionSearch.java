package jigsaw.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.reading.Polling;
import jigsaw.core.scope.Territory;
import jigsaw.wire.Placement;

/**
 * Finds a region whose nodes have all gone, as after a take-over, by asking those of other regions.
 */
public final class RegionSearch {
  private RegionSearch() {}

  /** The region's entry in the first region map that has other nodes for it than {@code known}. */
  static Optional<RegionMap.Region> find(ClusterFolder region, Placement known) {
    return entries(region)
        .filter(
            told ->
                told.placementVersion() > known.version() && !told.nodes().equals(known.nodes()))
        .findFirst();
  }

  /** The latest entry that the folder, or any other region that answers, has for it. */
  public static RegionMap.Region latest(ClusterFolder region) {
    return entries(region)
        .reduce(
            region.latestRegionMap().region(region.region()).orElseThrow(),
            (one, other) -> other.isAfter(one) ? other : one);
  }

  /** All nodes are asked at once, and their answers come as they arrive. */
  private static Stream<RegionMap.Region> entries(ClusterFolder region) {
    List<Placement.Node> others =
        region.whole().parts().stream()
            .filter(other -> !other.region().equals(region.region()))
            .flatMap(other -> other.latestPlacement().nodes().stream())
            .filter(node -> !node.isRevoked())
            .toList();
    NodeRequests requests =
        new NodeRequests(others, region.trust().sslContext(), region.forReading());
    BlockingQueue<Optional<RegionMap.Region>> answers = new LinkedBlockingQueue<>();
    for (int node : IntStream.range(0, others.size()).toArray()) {
      Thread.startVirtualThread(
          () -> answers.add(regionMapAt(requests, node).region(region.region())));
    }
    return others.stream().flatMap(_ -> next(answers).stream());
  }

  private static Optional<RegionMap.Region> next(
      BlockingQueue<Optional<RegionMap.Region>> answers) {
    try {
      return answers.take();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /**
   * Waits until a region that has just been taken over serves, and brings the folder up to date.
   *
   * @throws UnreachableException if it does not in time
   */
  public static void awaitTakenOver(ClusterFolder region, Duration patience) {
    Placement before = region.latestPlacement();
    List<String> causes = new ArrayList<>(List.of("no other region knows of it"));
    boolean serves =
        Polling.until(
            patience,
            () -> {
              try {
                return find(region, before)
                    .filter(entry -> keepIfServing(region, entry))
                    .isPresent();
              } catch (UnreachableException e) {
                causes.set(0, String.valueOf(e.getMessage()));
                return false;
              }
            });
    if (!serves) {
      throw new UnreachableException(
          "The order stands, but region %s does not serve yet: %s. If a stand-in's machine is gone, give it again"
              .formatted(region.region(), causes.getFirst()));
    }
  }

  private static boolean keepIfServing(ClusterFolder region, RegionMap.Region entry) {
    region.remember(new RegionMap(List.of(entry), Territory.NONE));
    region.remember(
        new ClusterClient(region).at(entry.nodes()).refreshed().requireConfirmed().placement());
    return true;
  }

  private static RegionMap regionMapAt(NodeRequests requests, int node) {
    try {
      return RegionMap.decode(
          requests.get(node, NodeRequests.target("atlas")).path("atlas").binaryValue());
    } catch (IOException | RuntimeException _) {
      return RegionMap.NONE;
    }
  }
}
