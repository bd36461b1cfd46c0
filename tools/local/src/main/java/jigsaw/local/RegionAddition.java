package jigsaw.local;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.NodeFolder;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.Polling;
import jigsaw.core.text.Unicode;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/**
 * An operator's side of giving a region nodes of its own. It keeps no state, so any step may be the
 * first.
 */
public final class RegionAddition {
  private static final int USUAL_PORT = 7400;

  /** Each look costs a node a handshake. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private final ClusterFolder whole;
  private final String name;
  private String awaited = "";

  public RegionAddition(ClusterFolder folder, String name) {
    whole = folder.whole();
    this.name = name;
  }

  /** The folder of the nodes that are the region's home now. */
  public ClusterFolder home() {
    return whole.region(name);
  }

  /** The nodes on those machines that an earlier order has given it, if any. */
  public List<String> nodesOrdered(List<Layout.Machine> machines) {
    NewRegions.tryToKeep(home());
    JsonNode regionMap = NewRegions.regionMapOf(home());
    List<Placement.Node> nodes = ClusterClient.connect(home()).placement().nodes();
    boolean isUnderWay = Unicode.same(regionMap.at("/adding/region").asString(""), name);
    List<Placement.Node> given =
        isUnderWay
            ? nodes.stream()
                .filter(node -> namesIn(regionMap.at("/adding/nodes")).contains(node.name()))
                .toList()
            : nodes.stream()
                .filter(
                    node ->
                        Unicode.same(home().region(), name)
                            && !node.isRevoked()
                            && !namesIn(regionMap.path("drained")).contains(node.name()))
                .filter(node -> whole.placement().indexOf(node.name()) < 0)
                .toList();
    return given.stream()
            .map(Placement.Node::host)
            .toList()
            .equals(machines.stream().map(Layout.Machine::host).toList())
        ? given.stream().map(Placement.Node::name).toList()
        : List.of();
  }

  /**
   * Names the new nodes. With a base port of 0, each takes the ports after the last node on its
   * host.
   */
  public List<Placement.Node> layOut(List<Layout.Machine> machines, int basePort) {
    List<Placement.Node> all = new ArrayList<>(ClusterClient.connect(whole).placement().nodes());
    int old = all.size();
    for (Layout.Machine machine : machines) {
      int number =
          1
              + all.stream()
                  .map(Placement.Node::name)
                  .filter(used -> used.matches("n[0-9]{1,8}"))
                  .mapToInt(used -> Integer.parseInt(used.substring(1)))
                  .max()
                  .orElse(0);
      int port =
          all.stream()
              .skip(basePort == 0 ? 0 : old)
              .filter(node -> node.host().equals(machine.host()))
              .mapToInt(node -> node.httpPort() + 1)
              .max()
              .orElse(basePort == 0 ? USUAL_PORT : basePort);
      if (LocalCluster.isThisMachine(machine.host())) {
        port = Layout.freePortsFrom(port, basePort == 0);
      }
      all.add(
          new Placement.Node(
              "n" + number, machine.site(), machine.host(), port, port + 1, port + 2));
    }
    return List.copyOf(all.subList(old, all.size()));
  }

  /** Writes the folders that are missing, and returns them all. */
  public List<NodeFolder> writeFolders(List<String> nodes, long revision, Authority authority) {
    home().remember(ClusterClient.connect(home(), revision).placement());
    List<NodeFolder> folders = new ArrayList<>();
    for (String node : nodes) {
      int index = home().latestPlacement().indexOf(node);
      if (home().holdsNode(index)
          && ClusterFolder.exists(home().pathOf(home().latestPlacement().nodes().get(index)))) {
        folders.add(home().node(index));
        folders.getLast().remember(home().latestPlacement());
      } else {
        folders.add(NewFolders.ofAddedNode(home(), node, revision, authority));
      }
    }
    return folders;
  }

  /**
   * Waits until the region runs by itself, and brings the folder up to date.
   *
   * @param eachLook is told what is awaited
   * @throws UnreachableException when patience runs out
   */
  public void await(Duration patience, Consumer<String> eachLook) {
    await(this::look, patience, eachLook);
  }

  /** The regions that share a past with that new node: its own, and the one that it has left. */
  public List<ClusterFolder> sidesOfSplit(String node) {
    Placement.Node departed = new Placement.Node(node, "", "", 0, 0, 0).departed();
    return whole.parts().stream()
        .filter(
            part ->
                Stream.of(node, departed.name())
                    .anyMatch(known -> part.latestPlacement().indexOf(known) >= 0))
        .toList();
  }

  /** Waits until their mirrors have all that they have now, so that each can be taken over. */
  public void awaitMirrors(
      List<ClusterFolder> sides, Duration patience, Consumer<String> eachLook) {
    long sinceNanos = System.nanoTime();
    await(
        () ->
            sides.stream()
                .filter(side -> !isMirrored(side, sinceNanos))
                .findFirst()
                .map(side -> "region " + side.region() + " is being copied to its mirror")
                .orElse(""),
        patience,
        eachLook);
  }

  /** A region that no other can mirror has nothing to wait for. */
  private static boolean isMirrored(ClusterFolder side, long sinceNanos) {
    long waitedMs = Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis();
    try {
      return NewRegions.regionMapKnownTo(side)
              .region(side.region())
              .orElseThrow()
              .partner()
              .isEmpty()
          || ClusterClient.connect(side)
                  .document("node")
                  .at("/mirror/lag_ms")
                  .longValueOpt()
                  .orElse(Long.MAX_VALUE)
              < waitedMs;
    } catch (UnreachableException _) {
      return false;
    }
  }

  private void await(Supplier<String> look, Duration patience, Consumer<String> eachLook) {
    boolean done =
        Polling.until(
            patience,
            () -> {
              LockSupport.parkNanos(LOOK_EVERY.toNanos());
              awaited = look.get();
              eachLook.accept(awaited);
              return awaited.isEmpty();
            });
    if (!done) {
      throw new UnreachableException(
          "Not finished: %s. The cluster goes on with it; run this again to see it through."
              .formatted(awaited));
    }
  }

  private String look() {
    try {
      JsonNode adding = NewRegions.regionMapOf(home()).path("adding");
      if (Unicode.same(adding.path("region").asString(""), name)) {
        return adding.path("awaits").asString();
      }
      NewRegions.keep(home());
      return Unicode.contains(whole.regions(), name)
          ? ""
          : "a node has not heard of the order, or it was called off";
    } catch (UnreachableException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** The region's nodes that are to hold nothing, and are not yet revoked. */
  public List<String> drained() {
    return namesIn(NewRegions.regionMapOf(home()).path("drained"));
  }

  private static List<String> namesIn(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }
}
