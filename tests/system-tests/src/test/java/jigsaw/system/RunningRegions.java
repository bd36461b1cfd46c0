package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.reading.Polling;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.swarm.proxy.Conditions;
import jigsaw.swarm.proxy.FaultProxy;
import jigsaw.swarm.proxy.ProxyLink;
import jigsaw.wire.Placement;

/**
 * Three node processes for each region of a mission, with links between regions that can be cut.
 * Agents and operators reach every node throughout.
 */
final class RunningRegions implements AutoCloseable {
  private record Cable(String caller, String called, ProxyLink link) {}

  private final ClusterFolder folder;
  private final FaultProxy proxy = new FaultProxy(0);
  private final List<Cable> cables = new ArrayList<>();

  /** Writes the folder and starts nothing yet, so that a failed start is still cleaned up. */
  RunningRegions(Path dir, Mission mission, List<String> regions) throws IOException {
    folder = NewFolders.ofCluster(dir, mission, Layout.localRegions(regions, Ports.next()), 1);
    for (ClusterFolder caller : folder.parts()) {
      List<String> detours = new ArrayList<>();
      for (RegionMap.Region called : folder.regionMap().regions()) {
        if (!called.name().equals(caller.region())) {
          called.nodes().forEach(node -> detours.add(lay(caller.region(), called.name(), node)));
        }
      }
      for (int node = 0; node < PlacementPlanner.MIN_NODES; node++) {
        Files.write(caller.node(node).settingsFile(), detours, StandardOpenOption.APPEND);
      }
    }
  }

  Path dir() {
    return folder.path();
  }

  ClusterFolder folder() {
    return folder;
  }

  /** A region's processes, to kill and start. */
  LocalCluster processes(String region) {
    return new LocalCluster(folder.region(region));
  }

  /** Starts the nodes that are down, and returns when all serve. */
  void up() throws IOException, InterruptedException {
    Jigsaw.succeed("cluster", "up", dir());
  }

  /** Waits until its mirror has all that it has now. */
  void awaitMirrored(String region) {
    long nowMs = System.currentTimeMillis();
    ClusterClient client = ClusterClient.connect(folder.region(region));
    assertThat(
            Polling.until(
                Duration.ofSeconds(60),
                () -> {
                  long askedMs = System.currentTimeMillis();
                  return client
                          .document("node")
                          .at("/mirror/lag_ms")
                          .longValueOpt()
                          .orElse(Long.MAX_VALUE)
                      < askedMs - nowMs;
                }))
        .isTrue();
  }

  /** Nothing passes between this region and any other, and no connection is reset. */
  void cutOff(String region) {
    linksOf(region).forEach(link -> link.set(Conditions.JAM).join());
  }

  /** The same, and what is on its way is lost. */
  void sever(String region) {
    cutOff(region);
    linksOf(region).forEach(link -> link.reset().join());
  }

  void delay(String region, int oneWayMs) {
    linksOf(region).forEach(link -> link.set(Conditions.up(oneWayMs, 0, 0, 0)).join());
  }

  private Stream<ProxyLink> linksOf(String region) {
    return cables.stream()
        .filter(cable -> cable.caller.equals(region) || cable.called.equals(region))
        .map(Cable::link);
  }

  void heal(Set<String> among) {
    cables.stream()
        .filter(cable -> among.contains(cable.caller) && among.contains(cable.called))
        .forEach(cable -> cable.link.set(Conditions.up(0, 0, 0, 0)).join());
  }

  void heal() {
    cables.forEach(cable -> cable.link.set(Conditions.up(0, 0, 0, 0)).join());
  }

  @Override
  public void close() {
    new LocalCluster(folder).down();
    proxy.close();
  }

  private String lay(String caller, String called, Placement.Node node) {
    ProxyLink link = proxy.newLink();
    cables.add(new Cable(caller, called, link));
    InetSocketAddress entrance =
        proxy.listen(0, link, new InetSocketAddress(node.host(), node.peerPort()));
    return "dial.%s=%s:%d"
        .formatted(node.name(), entrance.getAddress().getHostAddress(), entrance.getPort());
  }
}
