package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.client.LocalCluster;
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
    LocalCluster.open(dir).down();
    System.err.println("The cluster is down.");
    return 0;
  }
}
