package jigsaw.local;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SequencedMap;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeFolder;
import jigsaw.client.SettingsFolder;
import jigsaw.client.folder.NodeHeap;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.PrometheusTargets;
import jigsaw.client.folder.WholePlacement;
import jigsaw.control.placement.Founding;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;

/** Writes the first files of a new cluster's folder, or of a new node's. */
public final class NewFolders {
  private NewFolders() {}

  /** Writes a new cluster's folder, with keys for the nodes and for each agent that has none. */
  public static ClusterFolder ofCluster(Path path, Mission mission, Placement placement) {
    ClusterFolder cluster = unused(path);
    Configuration first =
        FormatSetting.forNewCluster(
            new Configuration(cluster.agentKeys().issue(mission, new SecureRandom()), placement));
    found(cluster, first, List.of(first));
    return cluster;
  }

  /** The same for a regional cluster, from each region's nodes. */
  public static ClusterFolder ofCluster(
      Path path, Mission mission, SequencedMap<String, List<Placement.Node>> nodes, int stripes) {
    ClusterFolder cluster = unused(path);
    Founding founding;
    try {
      founding =
          Founding.of(cluster.agentKeys().issue(mission, new SecureRandom()), nodes, stripes);
    } catch (IllegalArgumentException e) {
      throw new InputException("the regions", 0, String.valueOf(e.getMessage()));
    }
    for (Configuration region : founding.regions()) {
      new ClusterFolder(path, region.region(), null).writeFirst(region);
      FirstSlices.keep(cluster, region);
    }
    cluster.keepPartners(founding.regionMap());
    Placement all = WholePlacement.of(founding.whole(), founding.regions(), founding.regionMap());
    found(cluster, new Configuration(founding.whole(), all), founding.regions());
    return cluster;
  }

  /** Writes the folder of a node that an order has added. */
  public static NodeFolder ofAddedNode(
      ClusterFolder cluster, String name, long revision, Authority authority) {
    Placement latest = ClusterClient.connect(cluster, revision).placement();
    cluster.remember(latest);
    cluster.writeBrowserAuthority(authority, cluster.whole().latestPlacement());
    NodeFolder folder =
        writeNode(
            cluster,
            latest.nodes().get(latest.indexOf(name)),
            authority,
            latest.version(),
            cluster.firstConfiguration(),
            NodeHeap.of(cluster.firstConfiguration(), List.of()));
    folder.remember(latest);
    return folder;
  }

  private static ClusterFolder unused(Path path) {
    if (ClusterFolder.exists(path)) {
      throw new InputException(path.toString(), 0, "already holds a cluster");
    }
    return new ClusterFolder(path);
  }

  private static void found(
      ClusterFolder cluster, Configuration whole, List<Configuration> regions) {
    Authority authority = Authority.create();
    cluster.write(ClusterFolder.AUTHORITY_KEY, authority.keyPem());
    cluster.writeBrowserAuthority(authority, whole.placement());
    cluster.useAdminToken(OperatorTokens.newToken());
    cluster.write(PrometheusTargets.FILE, PrometheusTargets.of(whole.placement().nodes()));
    cluster.write(SettingsFolder.AUTHORITY, authority.trust().pem());
    cluster.write(SettingsFolder.READ_TOKEN, OperatorTokens.newToken() + "\n");
    for (Configuration first : regions) {
      NodeHeap heap = NodeHeap.of(first, regions);
      first
          .placement()
          .nodes()
          .forEach(
              node ->
                  writeNode(cluster, node, authority, first.placement().version(), first, heap));
    }
    cluster.writeFirst(whole);
  }

  private static NodeFolder writeNode(
      ClusterFolder cluster,
      Placement.Node node,
      Authority authority,
      long placementVersion,
      Configuration first,
      NodeHeap heap) {
    NodeFolder folder =
        NodeFolder.create(
            cluster.pathOf(node), node, authority, placementVersion, heap, FormatSetting.of(first));
    giveAdminDigest(cluster, folder);
    for (String file : List.of(SettingsFolder.AUTHORITY, SettingsFolder.READ_TOKEN)) {
      folder.write(file, cluster.<byte[]>read(file, bytes -> bytes));
    }
    folder.writeFirst(first);
    FirstSlices.give(cluster, folder, first);
    return folder;
  }

  /** A node only checks the token, so whoever steals the node does not get it. */
  private static void giveAdminDigest(ClusterFolder cluster, SettingsFolder node) {
    cluster.requireClustersTokens();
    node.write(SettingsFolder.ADMIN_DIGEST, OperatorTokens.sha256(cluster.adminToken()) + "\n");
  }
}
