package jigsaw.cli.cluster;

import java.time.Duration;
import java.util.concurrent.Callable;
import jigsaw.api.region.RegionMap;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RegionSearch;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "take-over",
    description = "Has the partner serve a region whose machines are gone, from its mirror.")
final class TakeOverCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Mixin private OrderOptions order = new OrderOptions();

  @Parameters(paramLabel = "REGION", description = "The region that is lost.")
  private String name = "";

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "Each stand-in takes three free ports from here on. Default: those after its machine's last node's.")
  private @Nullable Integer port;

  @Option(
      names = "--accept-loss",
      description =
          "Even if the mirror may lack whole squads or shards, or to give up the stand-ins of a machine that is gone, or the nodes of an unfinished add-region.")
  private boolean acceptLoss;

  @Override
  public Integer call() {
    ClusterFolder lost = regionOf(order.folder(), name);
    ObjectNode fields =
        Json.MAPPER.createObjectNode().put("lost", lost.region()).put("accept_loss", acceptLoss);
    if (port != null) {
      fields.put("port", port);
    }
    if (order.folder().spansRegions() || order.folder().region().equals(lost.region())) {
      order.in(lost.region(partnerOf(lost)));
    }
    order.send("take-over", fields);
    if (!order.dryRun()) {
      RegionSearch.awaitTakenOver(lost, PATIENCE);
      order.in(lost);
      EndedTrust.recallAccess(order);
      System.err.printf(
          "Region %s serves again, and its agents send what the mirror lacked. It decides nothing yet.%n"
              + "Give its lost orders again, and run 'jigsaw cluster resume --region %s'.%n"
              + "Named tokens and sign-on are suspended there until 'jigsaw access confirm', and join tokens have ended.%n",
          lost.region(), lost.region());
    }
    return 0;
  }

  static ClusterFolder regionOf(ClusterFolder folder, String name) {
    if (!folder.regions().contains(name)) {
      throw new InputException(
          name,
          0,
          folder.regions().isEmpty()
              ? "the cluster has no regions"
              : Spelling.unknown("region", name, folder.regions()));
    }
    return folder.region(name);
  }

  /**
   * The folder may not have heard of an earlier take-over, which changes partners. One that is
   * given again goes to the stand-ins' hosts.
   */
  private static String partnerOf(ClusterFolder lost) {
    RegionMap.Region entry = RegionSearch.latest(lost);
    String partner = entry.partner();
    for (String host : lost.latestRegionMap().hostsOf(entry)) {
      if (partner.isEmpty() || answers(lost.region(host))) {
        return host;
      }
    }
    if (partner.isEmpty()) {
      throw new InputException(lost.region(), 0, "no region mirrors it. Restore it from a backup");
    }
    return partner;
  }

  private static boolean answers(ClusterFolder region) {
    try {
      var _ = ClusterClient.connect(region);
      return true;
    } catch (UnreachableException _) {
      return false;
    }
  }
}
