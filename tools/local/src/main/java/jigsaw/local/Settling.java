package jigsaw.local;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.NodeRequests;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.Polling;
import jigsaw.control.placement.Duties;
import jigsaw.control.placement.NodeChanges;
import jigsaw.files.text.Json;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/** Waits until any one node may stop, with all its {@link Duties}. */
public final class Settling {
  private final ClusterFolder folder;
  private ClusterClient client;
  private List<String> awaited = List.of();

  /** Whether each node must have read all its evidence. Only giving up a disk needs that. */
  private final boolean whole;

  private Settling(ClusterFolder folder, boolean whole) {
    this.whole = whole;
    this.folder = folder;
    client = new ClusterClient(folder);
  }

  /**
   * Returns the placement that they all follow.
   *
   * @param leaving nodes that must also hold nothing by then
   * @throws UnreachableException with what is still awaited, when patience runs out
   */
  public static Placement await(ClusterFolder folder, Duration patience, List<String> leaving) {
    return new Settling(folder, !leaving.isEmpty()).await(patience, leaving);
  }

  /** The same, until any one node may be wiped. */
  public static Placement awaitWhole(ClusterFolder folder, Duration patience) {
    return new Settling(folder, true).await(patience, List.of());
  }

  private Placement await(Duration patience, List<String> leaving) {
    if (!Polling.until(patience, () -> look(leaving) && lookBeyond(leaving))) {
      throw new UnreachableException("Not ready:\n  " + String.join("\n  ", awaited));
    }
    return client.placement();
  }

  /**
   * Waits for the end of the rebalancing that this revision ordered, and returns its audit entry.
   */
  public static JsonNode awaitRebalanced(ClusterFolder folder, Duration patience, long revision) {
    ClusterClient client = ClusterClient.connect(folder);
    List<JsonNode> ends = new ArrayList<>();
    if (!Polling.until(
        patience,
        () ->
            ends.addAll(
                client.audit().stream()
                    .map(Json.MAPPER::readTree)
                    .filter(
                        entry ->
                            entry.path("revision").asLong() > revision
                                && entry.path("action").asString().equals(NodeChanges.REBALANCED))
                    .toList()))) {
      throw new UnreachableException(
          "The moves go on. They wait while a node that has work is down.");
    }
    return ends.getFirst();
  }

  private boolean look(List<String> leaving) {
    try {
      client = refreshed();
    } catch (UnreachableException e) {
      awaited = List.of(String.valueOf(e.getMessage()));
      return false;
    }
    Placement placement = client.placement();
    awaited =
        IntStream.range(0, placement.nodes().size())
            .mapToObj(
                node -> placement.holdsAnything(node) ? lack(node, leaving) : lackOfIdle(node))
            .flatMap(Optional::stream)
            .toList();
    return awaited.isEmpty();
  }

  /** Only a new connection asks other regions, which know if this one has been taken over. */
  private ClusterClient refreshed() {
    try {
      return client.refreshed();
    } catch (UnreachableException gone) {
      if (folder.region().isEmpty()) {
        throw gone;
      }
      return ClusterClient.connect(folder);
    }
  }

  /** Looks at what the nodes' machines do besides their own work. */
  private boolean lookBeyond(List<String> leaving) {
    if (folder.region().isEmpty()) {
      return true;
    }
    try {
      RegionMap regionMap = NewRegions.regionMapIn(client.document("atlas"));
      Placement placement = client.placement();
      Stream<Duties> duties =
          placement.nodes().stream()
              .filter(
                  node -> !node.isRevoked() && (leaving.isEmpty() || leaving.contains(node.name())))
              .map(node -> Duties.of(node.name(), folder.region(), regionMap));
      awaited =
          leaving.isEmpty()
              ? Stream.concat(
                      Duties.doubledStandIn(placement).map(this::describeDoubled).stream(),
                      duties
                          .flatMap(own -> own.standIns().stream())
                          .map(Duties.StandIn::region)
                          .distinct()
                          .flatMap(this::lackOfHosted))
                  .toList()
              : duties
                  .flatMap(own -> own.mirrored().stream())
                  .distinct()
                  .flatMap(this::lackOfMirrored)
                  .toList();
    } catch (UnreachableException e) {
      awaited = List.of(String.valueOf(e.getMessage()));
    }
    return awaited.isEmpty();
  }

  private String describeDoubled(Placement.Node standIn) {
    return "%s: its machine has two copies of the same data. Start the partner's other nodes. Or give the region a node with 'jigsaw cluster add --region %s', and drain %s"
        .formatted(standIn.name(), folder.region(), standIn.name());
  }

  private Stream<String> lackOfHosted(String region) {
    Settling hosted = new Settling(folder.region(region), whole);
    hosted.client = ClusterClient.connect(hosted.folder);
    return hosted.look(List.of()) ? Stream.of() : hosted.awaited.stream();
  }

  /** The image on a node that leaves is made again from its region, so that must still be there. */
  private Stream<String> lackOfMirrored(String region) {
    try {
      var _ = ClusterClient.connect(folder.region(region));
      return Stream.of();
    } catch (UnreachableException _) {
      return Stream.of(
          "region %s gives no answer, so its mirror here may be all that is left of it. Wait for it, or take it over"
              .formatted(region));
    }
  }

  private JsonNode readiness(int node) throws IOException {
    return client.documentOf(node, "ready", "whole", Boolean.toString(whole));
  }

  /** It may be dead, and then holds up nothing. */
  private Optional<String> lackOfIdle(int node) {
    try {
      return lack(node, List.of()).filter(cause -> cause.contains(Membership.STILL_RETURNING));
    } catch (RefusedException _) {
      return Optional.empty();
    }
  }

  private Optional<String> lack(int node, List<String> leaving) {
    String name = client.placement().nodes().get(node).name();
    if (leaving.contains(name)) {
      return Optional.of(
          name
              + ": it still has work, which moves once a live node can take it and the others have"
              + " caught up. If it is gone for good, 'jigsaw cluster revoke --accept-loss' gives up its disk");
    }
    try {
      JsonNode ready = readiness(node);
      if (ready.path("paired").asBoolean(false)) {
        return Optional.of(name + ": it still commits with one other node alone");
      }
      long version = ready.path("placement_version").asLong();
      return version == client.placement().version()
          ? Optional.empty()
          : Optional.of(name + ": it follows placement " + version);
    } catch (IOException e) {
      return Optional.of(name + ": " + NodeRequests.reason(e));
    }
  }
}
