package jigsaw.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.client.NodeFolder;
import jigsaw.server.JsonLogs;
import jigsaw.server.NodeProcess;
import jigsaw.swarm.bench.FaultyHost;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Runs one node in the foreground, until it is signalled.")
final class NodeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NODE_DIR",
      description = "The node's folder, such as DIR/nodes/n1, as 'cluster init' wrote it.")
  private Path dir = Path.of("");

  @Option(names = "--log-json", description = "Log one JSON object a line.")
  private boolean logJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (logJson) {
      JsonLogs.select();
    }
    NodeProcess.run(NodeFolder.open(dir), FaultyHost::ifAskedFor);
    return 0;
  }
}
