package jigsaw.cli.cluster;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Logging;
import jigsaw.client.NodeFolder;
import jigsaw.net.NettyHost;
import jigsaw.node.NodeProcess;
import jigsaw.swarm.bench.machine.FaultyClock;
import jigsaw.swarm.bench.machine.FaultyHost;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Runs one node in the foreground, until it is signalled.")
public final class NodeCommand implements Callable<Integer> {
  /** EX_TEMPFAIL. Unlike 2, it lets a supervisor start the node again. */
  public static final int TRY_AGAIN = 75;

  @Parameters(
      paramLabel = "NODE_DIR",
      description = "The node's folder, such as DIR/nodes/n1, as 'cluster init' wrote it.")
  private Path dir = Path.of("");

  @Option(names = "--log-json", description = "Log one JSON object a line.")
  private boolean logJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.setProperty(Logging.FORMAT, logJson ? Logging.JSON : Logging.TIMED);
    try {
      NodeFolder folder = NodeFolder.open(dir);
      NodeProcess.run(
          folder,
          NettyHost.withClock(folder.data(), FaultyClock.ifAskedFor()),
          FaultyHost::ifAskedFor,
          new WarmUp(folder)::start);
      return 0;
    } catch (IOException | RuntimeException e) {
      if (!mayPass(e)) {
        throw e;
      }
      System.err.println("jigsaw: the node cannot start now: " + e.getMessage());
      return TRY_AGAIN;
    }
  }

  /** A busy port or a full disk may pass by itself. A wrong folder does not. */
  private static boolean mayPass(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException _, AccessDeniedException _ -> false;
      case IOException _ -> true;
      default -> failure.getCause() != null && mayPass(failure.getCause());
    };
  }
}
