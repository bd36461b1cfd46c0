package jigsaw.cli.cluster;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import jigsaw.cli.io.AuditText;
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
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "rebalance",
    description =
        "Spreads squads and Raft members over the sites in like shares, and adds a shard for every three further nodes.")
final class RebalanceCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();
  @Mixin private ClusterNodeCommands.Patience patience = new ClusterNodeCommands.Patience();

  @Option(names = "--shards", paramLabel = "N", description = "Add no shard beyond so many in all.")
  private int mostShards = Short.MAX_VALUE;

  @Option(
      names = "--long-lookbacks",
      description =
          "Also move places that look back over two minutes. Their Violations can be late until that evidence has been reread.")
  private boolean longLookbacks;

  @Override
  public Integer call() {
    if (mostShards < 1 || mostShards > Short.MAX_VALUE) {
      throw new InputException("--shards", 0, "must be from 1 to " + Short.MAX_VALUE);
    }
    order.inEachRegion(this::rebalance);
    return 0;
  }

  private void rebalance() {
    ClusterFolder folder = order.folder();
    long revision =
        order.send("rebalance", Json.MAPPER.createObjectNode()).path("revision").asLong(0);
    if (!order.dryRun()) {
      System.err.println(
          AuditText.describe(Settling.awaitRebalanced(folder, patience.length(), revision)));
      folder.remember(Settling.await(folder, patience.length(), List.of()));
    }
    ClusterClient client = ClusterClient.connect(folder, revision);
    ObjectNode terms = Json.MAPPER.createObjectNode().put("long_lookbacks", longLookbacks);
    List<String> running = running(client);
    ObjectNode fields = terms.deepCopy().put("most", mostShards);
    running.forEach(fields.putArray("nodes")::add);
    boolean grown =
        Math.min(mostShards, running.size() / PlacementPlanner.MIN_NODES)
                > client.placement().shardCount()
            && order.sendUnlessIdle("shards-add", fields);
    if (grown) {
      folder.remember(Settling.await(folder, patience.length(), List.of()));
    }
    if (grown || !client.placement().addedShards().isEmpty()) {
      order.sendUnlessIdle("places-move", terms);
    }
  }

  private static List<String> running(ClusterClient client) {
    List<Placement.Node> nodes = client.placement().nodes();
    return IntStream.range(0, nodes.size())
        .parallel()
        .filter(node -> !nodes.get(node).isRevoked() && client.health(node).isPresent())
        .mapToObj(node -> nodes.get(node).name())
        .toList();
  }
}
