package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.RegionAddition;
import jigsaw.local.Settling;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "add-region",
    description = "Moves a region's squads and places to new nodes, while the cluster runs.")
final class AddRegionCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();
  @Mixin private ClusterNodeCommands.Patience patience = new ClusterNodeCommands.Patience();

  @Parameters(
      paramLabel = "NAME=HOST[@SITE],...",
      description = "A region of the roster, and three or more hosts.")
  private String wanted = "";

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first port on each host. Default: the next after that host's nodes, or 7400.")
  private int basePort;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description =
          "A new folder for the backup that it takes at the end. Default: one in the cluster's backups/.")
  private @Nullable Path backup;

  private String said = "";

  @Override
  public Integer call() {
    Map.Entry<String, List<Layout.Machine>> region =
        ClusterInitCommand.regionIn("add-region", wanted);
    // Read first, so that no node is added whose folder cannot be written.
    Authority authority = order.folder().authority();
    order.folder().requireClustersTokens();
    Path copy =
        backup != null
            ? backup
            : order.folder().path().resolve("backups/add-region-" + System.currentTimeMillis());
    Backups backups = new Backups(order, copy, false);
    RegionAddition addition = new RegionAddition(order.folder(), region.getKey());
    List<String> nodes = addition.nodesOrdered(region.getValue());
    long revision = 0;
    if (nodes.isEmpty()) {
      List<Placement.Node> added = addition.layOut(region.getValue(), basePort);
      order.in(addition.home());
      revision =
          order.send("region-add", fieldsOf(region.getKey(), added)).path("revision").asLong(0);
      nodes = added.stream().map(Placement.Node::name).toList();
    }
    if (!order.dryRun()) {
      addition.writeFolders(nodes, revision, authority).parallelStream()
          .filter(node -> !LocalCluster.launchIfLocal(node))
          .forEachOrdered(
              node ->
                  System.err.printf(
                      "Copy %s to its machine, and there run 'jigsaw node' on it.%n", node.path()));
      addition.await(patience.length(), this::say);
      revokeDrained(addition);
      System.err.printf(
          "Region %s runs on %s.%n", Output.printable(region.getKey()), String.join(", ", nodes));
      List<ClusterFolder> sides = addition.sidesOfSplit(nodes.getFirst());
      backUp(sides, backups);
      System.err.printf(
          "Earlier backups cannot restore these nodes alone. Keep %s, with a copy of the cluster's folder.%n",
          copy);
      addition.awaitMirrors(sides, patience.length(), this::say);
    }
    return 0;
  }

  private void backUp(List<ClusterFolder> sides, Backups backups) {
    try {
      for (ClusterFolder side : sides) {
        side.remember(Settling.await(side, patience.length(), List.of()));
        side.catchUp(1);
        order.in(side);
        backups.backUp(List.of());
      }
      backups.requireWhole();
    } catch (UnreachableException e) {
      throw new UnreachableException(
          "Not finished: no backup has the new region yet, so run this again. " + e.getMessage());
    }
  }

  private static ObjectNode fieldsOf(String region, List<Placement.Node> nodes) {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("name", region);
    ArrayNode list = fields.putArray("nodes");
    nodes.forEach(
        node ->
            list.addObject()
                .put("name", node.name())
                .put("host", node.host())
                .put("site", node.site())
                .put("port", node.agentPort()));
    return fields;
  }

  /**
   * Nodes that were the home of this region alone have been drained. An agent that knows no others
   * asks the partner.
   */
  private void revokeDrained(RegionAddition addition) {
    List<String> old = addition.drained();
    if (!old.isEmpty()) {
      order.in(addition.home());
      addition.home().remember(Settling.await(addition.home(), patience.length(), old));
    }
    for (String node : old) {
      order.shun(node);
      order.sendAndKeep("node-revoke", Json.MAPPER.createObjectNode().put("name", node));
    }
  }

  private void say(String awaited) {
    if (!awaited.isEmpty() && !awaited.equals(said)) {
      System.err.println("Waiting: " + Output.printable(awaited));
    }
    said = awaited;
  }
}
