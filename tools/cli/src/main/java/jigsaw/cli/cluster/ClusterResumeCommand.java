package jigsaw.cli.cluster;

import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "resume",
    description =
        "After a restore, states that the lost orders have been given again, so that verdicts go on.")
final class ClusterResumeCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Override
  public Integer call() {
    revokeAgain(order.folder());
    order.sendAndKeep("restore-resume", Json.MAPPER.createObjectNode());
    return 0;
  }

  /** This folder may be the only one that has survived with a revocation. */
  private void revokeAgain(ClusterFolder folder) {
    ClusterClient client = order.recallRevokedKeys();
    for (Placement.Node node : folder.latestPlacement().nodes()) {
      int index = client.placement().indexOf(node.name());
      if (node.isRevoked() && index >= 0 && !client.placement().nodes().get(index).isRevoked()) {
        order.send(
            "node-revoke",
            Json.MAPPER.createObjectNode().put("name", node.name()).put("accept_loss", true));
      }
    }
  }
}
