package jigsaw.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.client.NodeFolder;
import jigsaw.server.NodeProcess;
import jigsaw.swarm.bench.FaultyHost;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Runs one node in the foreground, until it is signalled.")
final class NodeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NODE_DIR",
      description = "The node's folder, such as DIR/nodes/n1, as 'cluster init' wrote it.")
  private Path dir = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeProcess.run(NodeFolder.open(dir), FaultyHost::ifAskedFor);
    return 0;
  }
}
