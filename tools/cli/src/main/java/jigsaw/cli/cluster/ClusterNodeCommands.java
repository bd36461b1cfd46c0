package jigsaw.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.NodeFolder;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.local.Settling;
import jigsaw.local.StrandedAgents;
import jigsaw.net.Authority;
import jigsaw.node.roles.BackupRestore;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The commands that change which nodes a running cluster has. */
final class ClusterNodeCommands {
  private ClusterNodeCommands() {}

  @Command(name = "add", description = "Adds a spare node, and writes its folder.")
  static final class Add implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NAME", description = "A name that no node has had, such as n4.")
    private String name = "";

    @Option(names = "--host", paramLabel = "HOST", required = true, description = "Its address.")
    private String host = "";

    @Option(names = "--site", paramLabel = "SITE", description = "Default: a site of its own.")
    private @Nullable String site;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "The first of its three ports. Default: 7400.")
    private int port = 7400;

    @Override
    public Integer call() {
      ClusterFolder folder = order.folder();
      if (folder.spansRegions()) {
        throw new InputException("--region", 0, "say which region the node is for");
      }
      // Read first, so that no node is added whose folder cannot be written.
      Authority authority = folder.authority();
      folder.requireClustersTokens();
      if (!folder.regions().isEmpty() && folder.whole().latestPlacement().indexOf(name) >= 0) {
        throw new InputException(name, 0, "the cluster has had a node of that name");
      }
      ObjectNode fields = Json.MAPPER.createObjectNode().put("name", name).put("host", host);
      ObjectNode entry =
          order.send("node-add", fields.put("port", port).put("site", site == null ? host : site));
      if (!order.dryRun()) {
        System.err.printf(
            "Its folder is %s. Start it with 'jigsaw node', or here with 'jigsaw cluster up'.%n",
            NewFolders.ofAddedNode(folder, name, entry.path("revision").asLong(), authority)
                .path());
      }
      return 0;
    }
  }

  @Command(
      name = "drain",
      description = "Moves all that a node holds to others, and then revokes it.")
  static final class Drain implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();
    @Mixin private Patience patience = new Patience();

    @Parameters(paramLabel = "NAME", description = "The node, which may be dead.")
    private String name = "";

    @Override
    public Integer call() {
      order.atHomeOfNode(name);
      order.send("node-drain", Json.MAPPER.createObjectNode().put("name", name));
      if (!order.dryRun()) {
        Placement placement = Settling.await(order.folder(), patience.length(), List.of(name));
        order.folder().remember(placement);
        if (!placement.nodes().get(placement.indexOf(name)).isRevoked()) {
          StrandedAgents.requireNoneWithout(order.folder(), name);
          order.shun(name);
          order.sendAndKeep("node-revoke", Json.MAPPER.createObjectNode().put("name", name));
        }
        System.err.println(name + " holds nothing, and its successors have caught up.");
      }
      return 0;
    }
  }

  @Command(
      name = "revoke",
      description = "Shuts a stolen node out at once. Its work then moves as if it had died.")
  static final class Revoke implements Callable<Integer> {
    /**
     * A Prometheus that links to the folder reads a new token at once, but takes up to 11 s to drop
     * a target: a second to read the file, and two rounds of 5 s.
     */
    private static final Duration SCRAPERS_NOTICE = Duration.ofSeconds(15);

    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(
        names = "--accept-loss",
        description =
            "Even if it may have the only copy of some evidence, or verdicts must then wait for a"
                + " node that is down.")
    private boolean acceptLoss;

    @Override
    public Integer call() throws InterruptedException {
      order.atHomeOfNode(name);
      ClusterFolder folder = order.folder();
      folder.requireClustersTokens();
      if (!folder.sendsItsAdminToken()) {
        throw new InputException(
            "--token-file",
            0,
            "this order ends every named token, yours too. Give it with the folder's admin token, and your name as --who");
      }
      HostedStandIns.revoke(order, name, acceptLoss);
      List<Placement.Node> nodes =
          ClusterClient.connect(folder).nodes().stream()
              .map(node -> node.name().equals(name) ? node.revoked() : node)
              .toList();
      // Whoever has the node may have kept the token of any order that it was sent.
      String admin = folder.newToken(nodes);
      ObjectNode fields = Json.MAPPER.createObjectNode().put("name", name);
      fields.put("accept_loss", acceptLoss);
      order.shun(name);
      ObjectNode entry = order.sendWithTokens("node-revoke", fields, admin, folder.readToken());
      if (!order.dryRun()) {
        folder.catchUp(entry.path("revision").asLong());
        System.err.printf(
            "%s is shut out. Its read-only token ends in %d s, when Prometheus has dropped it; if"
                + " this command stops sooner, run 'jigsaw key renew-tokens'.%n",
            name, SCRAPERS_NOTICE.toSeconds());
        Thread.sleep(SCRAPERS_NOTICE);
        // Another command may have replaced the admin token meanwhile.
        ObjectNode renewal =
            order.sendQuietlyWithTokens(
                "tokens-renew", folder.adminToken(), folder.newToken(nodes));
        System.err.printf(
            """
            Both tokens are replaced. %s also held the alert routes' secrets.
              1. Point no browser at it again, and give Prometheus the new prometheus-targets.json.
              2. Then hand out the new secrets/read.token and secrets/admin.token.
              3. Change each route's address or key at its receiver, and 'jigsaw alerts add' it again.
              4. Named tokens have ended. 'jigsaw access add' each name of 'jigsaw access list' again.
            """,
            name);
        order.requireEverywhere(renewal);
      }
      return 0;
    }
  }

  @Command(
      name = "ready",
      description = "Waits until any one node may be stopped, and brings the folder up to date.")
  static final class Ready implements Callable<Integer> {
    @Mixin private RegionOption cluster = new RegionOption();
    @Mixin private Patience patience = new Patience();

    @Option(
        names = "--whole",
        description =
            "Also waits until each has read all its evidence since its start, so that any one may be wiped.")
    private boolean whole;

    @Override
    public Integer call() {
      for (ClusterFolder part : cluster.folder().parts()) {
        part.remember(
            whole
                ? Settling.awaitWhole(part, patience.length())
                : Settling.await(part, patience.length(), List.of()));
        part.catchUp(1);
        var _ = part.sealAndMend();
      }
      var _ = cluster.folder().whole().sealAndMend();
      System.err.println("Every node has caught up.");
      return 0;
    }
  }

  @Command(name = "restart", description = "Restarts this machine's nodes, one at a time.")
  static final class Restart implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();
    @Mixin private Patience patience = new Patience();

    @Override
    public Integer call() {
      ClusterFolder folder = order.folder();
      if (new LocalCluster(folder).running().isEmpty()) {
        throw new InputException(
            folder.path().toString(),
            0,
            "no node runs from this folder; restart each on its own machine");
      }
      order.inEachRegion(() -> restart(order.folder(), new LocalCluster(order.folder())));
      return 0;
    }

    private void restart(ClusterFolder folder, LocalCluster local) {
      if (local.running().isEmpty()) {
        return;
      }
      order.send("restart", Json.MAPPER.createObjectNode());
      if (order.dryRun()) {
        return;
      }
      folder.remember(Settling.await(folder, patience.length(), List.of()));
      for (int node : local.running()) {
        NodeFolder own = folder.node(node);
        local.kill(node);
        local.start(node);
        Settling.await(folder, patience.length(), List.of());
        System.err.println(own.name() + " is back.");
      }
    }
  }

  @Command(name = "backup", description = "Copies running nodes' data to this machine.")
  static final class Backup implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "BACKUP", description = "A new folder, for one folder a node.")
    private Path backup = Path.of("");

    @Option(
        names = "--node",
        paramLabel = "NAME",
        description = "May be repeated. Default: every node that holds something.")
    private List<String> names = new ArrayList<>();

    @Option(
        names = "--accept-loss",
        description = "Also copy a node that may lack acknowledged evidence or verdicts.")
    private boolean acceptLoss;

    @Override
    public Integer call() {
      Backups copies = new Backups(order, backup, acceptLoss);
      if (names.isEmpty()) {
        order.inEachRegion(() -> copies.backUp(List.of()));
      } else {
        HomeFinder.ofNodes(order.folder(), names)
            .forEach(
                (region, own) -> {
                  order.in(region);
                  copies.backUp(own);
                });
      }
      copies.requireWhole();
      return 0;
    }
  }

  @Command(name = "restore", description = "Checks a backup, and makes it a stopped node's data.")
  static final class Restore implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BACKUP")
    private Path backup = Path.of("");

    @Parameters(index = "1", paramLabel = "NODE_DIR", description = "It must have no data/.")
    private Path node = Path.of("");

    @Override
    public Integer call() throws IOException {
      BackupRestore.onto(NodeFolder.open(node), backup).stream()
          .map(Output::printable)
          .forEach(System.err::println);
      System.err.println(
          "Restored. Start all nodes, give the orders since the backup again, and run 'jigsaw cluster"
              + " resume'.");
      return 0;
    }
  }

  static final class Patience {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for nodes to catch up. Default: 600.")
    private int seconds = 600;

    Duration length() {
      return Duration.ofSeconds(seconds);
    }
  }
}
