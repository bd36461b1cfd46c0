package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import jigsaw.client.ClusterFolder;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.InputException;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "up",
    description =
        "Starts one process for each node on this machine, and returns when they serve."
            + " Run again, it starts whichever are down.")
final class ClusterUpCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The cluster's folder, made if absent.")
  private Path dir = Path.of("");

  @Option(
      names = "--mission",
      paramLabel = "MISSION",
      description = "The mission file. Needed for a new cluster.")
  private @Nullable Path missionFile;

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
  private @Nullable Integer nodes;

  @Option(names = "--regions", description = "Three nodes for each region of the roster.")
  private boolean regions;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Each node takes three loopback ports, from P up. Default: free ones.")
  private @Nullable Integer basePort;

  @Mixin private StripesOption stripes = new StripesOption();

  @Override
  public Integer call() {
    ClusterFolder folder = ClusterFolder.exists(dir) ? openUnchanged() : create();
    LocalCluster cluster = new LocalCluster(folder);
    cluster.up();
    List<Placement.Node> placed = folder.latestPlacement().nodes();
    List<Integer> running = cluster.running();
    System.err.printf(
        "Mission %s is served by %d nodes of this folder:%n",
        folder.mission().name(),
        running.stream().filter(index -> !placed.get(index).isRevoked()).count());
    for (int index : running) {
      Placement.Node node = placed.get(index);
      if (node.isRevoked()) {
        System.err.printf(
            "  %s  pid %d  was taken over, and runs only to hand over%n",
            node.name(), cluster.pid(index).orElse(0));
        continue;
      }
      System.err.printf(
          "  %s  pid %d  agents %s:%d  https://%s:%d%n",
          node.name(),
          cluster.pid(index).orElse(0),
          node.host(),
          node.agentPort(),
          node.host(),
          node.httpPort());
    }
    return 0;
  }

  private ClusterFolder create() {
    if (missionFile == null) {
      throw new InputException(dir.toString(), 0, "holds no cluster yet, so --mission is needed");
    }
    if (regions && nodes != null) {
      throw new InputException("--nodes", 0, "--regions gives each region three");
    }
    Mission mission = MissionFiles.read(missionFile, System.err::println);
    if (regions) {
      ClusterFolder folder =
          NewFolders.ofCluster(
              dir,
              mission,
              Layout.localRegions(
                  MissionSplit.regionsOf(mission), Objects.requireNonNullElse(basePort, 0)),
              stripes.count());
      RegionNotes.of(folder).forEach(System.err::println);
      return folder;
    }
    Placement placement =
        Layout.local(
            mission,
            Objects.requireNonNullElse(nodes, PlacementPlanner.MIN_NODES),
            Objects.requireNonNullElse(basePort, 0),
            stripes.count());
    return NewFolders.ofCluster(dir, mission, placement);
  }

  private ClusterFolder openUnchanged() {
    ClusterFolder folder = ClusterFolder.open(dir);
    List<Placement.Node> placed = folder.placement().nodes();
    if (missionFile != null && !folder.runs(MissionFiles.read(missionFile))) {
      throw differs("another mission than " + missionFile + " now states", "--mission");
    }
    if (regions && !folder.spansRegions()) {
      throw differs("no regions", "--regions");
    }
    if (nodes != null && nodes != placed.size()) {
      throw differs(placed.size() + " nodes", "--nodes");
    }
    if (basePort != null && basePort != placed.getFirst().agentPort()) {
      throw differs("base port " + placed.getFirst().agentPort(), "--base-port");
    }
    return folder;
  }

  private InputException differs(String fact, String option) {
    return new InputException(
        dir.toString(),
        0,
        "this cluster was made with %s. Leave out %s to start it as it is, or give a new folder"
            .formatted(fact, option));
  }
}
