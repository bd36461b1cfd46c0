package jigsaw.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "resume",
    description =
        "After a restore, states that the lost orders have been given again, so that verdicts go on.")
final class ClusterResumeCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Override
  public Integer call() {
    List<ClusterFolder> parts = order.folder().parts();
    List<ClusterFolder> inDoubt = parts.size() == 1 ? parts : inDoubt(parts);
    for (ClusterFolder region : inDoubt) {
      order.in(region);
      requireEverySplit(region);
      // The nodes take a resume only from one whose part has all their agents.
      ClusterClient client =
          order.recallRevokedKeys(ClusterClient.connect(region).requireOwnPartConfirmed());
      revokeAgain(region, client);
      EndedTrust.recallAccess(order);
      joinAgain(region, client);
      order.sendAndKeep("restore-resume", Json.MAPPER.createObjectNode());
      SuspendedAccess.tell(region);
    }
    EndedTrust.recallTokens(order);
    return 0;
  }

  /** A node that was deployed from an old copy of its folder takes any backup. */
  private static void requireEverySplit(ClusterFolder region) {
    long splits = region.latestRegionMap().splitRecordsOf(region.region()).count();
    if (splits > 0
        && NewRegions.regionMapKnownTo(region).splitRecordsOf(region.region()).count() < splits) {
      throw new InputException(
          region.region(),
          0,
          "its nodes have data from before 'cluster add-region', so places would get two owners. Use a later backup. Or stop every other region, and resume from the copy of this folder that was kept with that one");
    }
  }

  /** A region that is away matters only if no other is in doubt. */
  private static List<ClusterFolder> inDoubt(List<ClusterFolder> regions) {
    List<ClusterFolder> found = new ArrayList<>();
    RuntimeException ifNone = new InputException("cluster resume", 0, "no restore is in doubt");
    for (ClusterFolder region : regions) {
      try {
        if (ClusterClient.connect(region).document("node").has("restore_doubt")) {
          found.add(region);
        }
      } catch (UnreachableException away) {
        ifNone = away;
      }
    }
    if (found.isEmpty()) {
      throw ifNone;
    }
    return found;
  }

  /** This folder may be the only one that has survived with a revocation. */
  private void revokeAgain(ClusterFolder folder, ClusterClient client) {
    for (Placement.Node node : folder.latestPlacement().nodes()) {
      int index = client.placement().indexOf(node.name());
      if (node.isRevoked() && index >= 0 && !client.placement().nodes().get(index).isRevoked()) {
        order.send(
            "node-revoke",
            Json.MAPPER.createObjectNode().put("name", node.name()).put("accept_loss", true));
      }
    }
  }

  /** A robot's joining is no order that an operator could repeat. */
  private void joinAgain(ClusterFolder folder, ClusterClient client) {
    Mission restored = client.mission();
    folder.agentKeys().lostJoins(restored, client.allKeys().everyKey(restored)).entrySet().stream()
        .gather(Gatherers.windowFixed(OrderOptions.MOST_ITEMS))
        .forEach(
            page -> {
              ObjectNode fields = Json.MAPPER.createObjectNode();
              ObjectNode keys = fields.putObject("keys");
              page.forEach(key -> keys.put(key.getKey(), key.getValue()));
              order.send("key-rotate", fields);
            });
  }
}
