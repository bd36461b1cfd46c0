package jigsaw.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.core.region.SliceUnion;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/**
 * How a client reads a regional cluster as a whole. It may ask any node, and learns each region's
 * mission through that one.
 */
final class RegionalReading {
  private final ClusterFolder folder;

  /** {@code folder} is that of all regions. */
  RegionalReading(ClusterFolder folder) {
    this.folder = folder;
  }

  /**
   * Those of the region's home are asked first, or else those of the first region. A reader that
   * keeps to one side of a cut never sees a verdict go back.
   */
  List<Integer> askedFirst(String region, List<Placement.Node> nodes) {
    Placement first = homeOf(region).latestPlacement();
    return IntStream.range(0, nodes.size())
        .filter(node -> first.indexOf(nodes.get(node).name()) >= 0)
        .boxed()
        .toList();
  }

  /**
   * With a mission that has the agents and places of these rows of {@code /v1/regions}, as far as
   * they are in the reader's scope.
   */
  ClusterState stateOf(JsonNode rows, NodeRequests requests, Failover failover) {
    List<JsonNode> regions = rows.valueStream().toList();
    List<String> founders = folder.regionMap().names();
    Predicate<JsonNode> asFounded =
        row -> row.path("version").asInt() <= 1 && founders.contains(row.path("region").asString());
    long revision = 1 + regions.stream().mapToLong(row -> row.path("version").asLong()).sum();
    if (regions.size() == founders.size()
        && requests.region().isEmpty()
        && regions.stream().allMatch(asFounded)
        && !WithheldMission.is(folder.mission())) {
      Placement placed = folder.latestPlacement();
      return new ClusterState(
          revision,
          folder.mission(),
          placed.withNodes(requests.nodes()).withVersion(placed.version()),
          KeyRing.NONE,
          false,
          HistoryStamp.NONE);
    }
    List<Mission> slices = new ArrayList<>();
    for (JsonNode row : regions) {
      String region = row.path("region").asString();
      // The node has nothing to give of a region that it has never heard.
      boolean unheard = row.path("version").asInt() == 0;
      boolean neighbour =
          !requests.region().isEmpty() && !homeOf(requests.region()).region().equals(region);
      slices.add(
          Optional.of(region)
              .filter(_ -> asFounded.test(row) && (unheard || !neighbour))
              .map(name -> folder.region(name).mission())
              .filter(kept -> unheard || !WithheldMission.is(kept))
              .orElseGet(
                  () ->
                      failover.ask(
                          List.of(),
                          node ->
                              slice(
                                  requests,
                                  node,
                                  region,
                                  row.path("history").asLong(),
                                  requests.region()))));
    }
    Mission mission = SliceUnion.of(slices);
    Placement nodes =
        new Placement(
            1,
            requests.nodes(),
            1,
            Collections.nCopies(new Roster(mission).squadCount(), List.of()),
            List.of(),
            List.of(),
            List.of());
    return new ClusterState(revision, mission, nodes, KeyRing.NONE, false, HistoryStamp.NONE);
  }

  /**
   * The document of {@code /v1/regions}. A node whose data is from before its region was split is
   * passed over, since it would answer for the new region's places without asking that.
   */
  JsonNode regionsFrom(NodeRequests requests, int node, String place) throws IOException {
    JsonNode told = requests.get(node, requests.scoped("regions", "place", place));
    if (hasMissedASplit(
        requests.nodes().get(node).name(),
        NewRegions.regionMapIn(told),
        folder.latestRegionMap())) {
      throw new IOException("its data is from before 'cluster add-region'");
    }
    return told;
  }

  /** Another region's split does not count, since a node may be cut off from that. */
  static boolean hasMissedASplit(String node, RegionMap told, RegionMap known) {
    return known.regions().stream()
        .filter(home -> home.nodes().stream().anyMatch(one -> one.name().equals(node)))
        .map(RegionMap.Region::name)
        .anyMatch(home -> told.splitRecordsOf(home).count() < known.splitRecordsOf(home).count());
  }

  /** The nodes that are known keep their indexes. */
  static List<Placement.Node> nodesIn(JsonNode regions, NodeRequests requests) {
    Map<String, Placement.Node> nodes = new LinkedHashMap<>();
    Stream.concat(
            requests.nodes().stream(),
            RegionMap.decode(regions.path("atlas").binaryValue()).regions().stream()
                .flatMap(region -> region.nodes().stream()))
        .filter(node -> !node.hasDeparted())
        .forEach(
            node -> nodes.merge(node.name(), node, (held, told) -> held.isRevoked() ? held : told));
    return List.copyOf(nodes.values());
  }

  /**
   * Another history may use a version's number for another mission.
   *
   * @param reader empty, or a region that needs only what it shares with this one
   */
  static Mission slice(NodeRequests requests, int node, String region, long history, String reader)
      throws IOException {
    JsonNode answer =
        requests.get(node, NodeRequests.target("slice", "of", region, "region", reader));
    if (answer.path("history").asLong() != history) {
      throw new IOException("it knows another history of " + region);
    }
    return MissionCodec.decode(answer.path("mission").binaryValue());
  }

  /** The cluster may know a region that the folder does not. */
  private ClusterFolder homeOf(String region) {
    try {
      return region.isEmpty() ? folder.parts().getFirst() : folder.region(region);
    } catch (InputException unknown) {
      return folder.parts().getFirst();
    }
  }
}
