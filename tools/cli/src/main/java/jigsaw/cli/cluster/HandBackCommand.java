package jigsaw.cli.cluster;

import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.local.Settling;
import jigsaw.wire.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "hand-back",
    description = "Moves a region that was taken over to the nodes that it has been given since.")
final class HandBackCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();
  @Mixin private ClusterNodeCommands.Patience patience = new ClusterNodeCommands.Patience();

  @Parameters(paramLabel = "REGION")
  private String name = "";

  @Override
  public Integer call() {
    ClusterFolder region = TakeOverCommand.regionOf(order.folder(), name);
    order.in(region);
    List<Placement.Node> nodes =
        ClusterClient.connect(region).placement().nodes().stream()
            .filter(node -> !node.isRevoked())
            .toList();
    List<String> standIns =
        nodes.stream().filter(Placement.Node::isStandIn).map(Placement.Node::name).toList();
    if (nodes.size() - standIns.size() < PlacementPlanner.MIN_NODES) {
      throw new InputException(
          name,
          0,
          "it needs three nodes of its own; give it those with 'jigsaw cluster add NAME --region %s', and start them"
              .formatted(name));
    }
    standIns.forEach(
        standIn -> order.send("node-drain", Json.MAPPER.createObjectNode().put("name", standIn)));
    if (!order.dryRun()) {
      region.remember(Settling.await(region, patience.length(), standIns));
      // No agent is stranded by this: one that knows none of the new nodes asks the partner.
      for (String standIn : standIns) {
        Placement latest = region.latestPlacement();
        if (latest.nodes().get(latest.indexOf(standIn)).isRevoked()) {
          continue;
        }
        order.shun(standIn);
        order.sendAndKeep("node-revoke", Json.MAPPER.createObjectNode().put("name", standIn));
      }
      System.err.println("Region " + name + " runs on its own nodes.");
    }
    return 0;
  }
}
