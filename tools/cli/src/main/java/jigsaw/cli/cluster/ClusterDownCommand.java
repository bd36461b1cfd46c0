package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.files.text.InputException;
import jigsaw.local.LocalCluster;
import jigsaw.wire.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "down",
    description = "Stops the cluster's nodes on this machine. Their data stays.")
final class ClusterDownCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The cluster's folder.")
  private Path dir = Path.of("");

  @Override
  public Integer call() {
    LocalCluster cluster = LocalCluster.open(dir);
    cluster.down();
    List<Placement.Node> nodes = cluster.folder().latestPlacement().nodes();
    List<String> others =
        cluster.runningFromOtherFolders().stream().map(node -> nodes.get(node).name()).toList();
    if (!others.isEmpty()) {
      throw new InputException(
          dir.toString(),
          0,
          "still running from other folders: %s. Stop each on its own machine"
              .formatted(String.join(", ", others)));
    }
    System.err.println("No node runs from this folder now.");
    return 0;
  }
}
