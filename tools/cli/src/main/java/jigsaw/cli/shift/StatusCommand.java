package jigsaw.cli.shift;

import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.ShortLists;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    description =
        "Prints each rule's state now, what is open, whom to chase, and the nodes' health.")
public final class StatusCommand implements Callable<Integer> {
  private static final int ROWS_FOR_TEXT = 500;

  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most rows of each list under --json, up to 20000 (default: 10000).")
  private int limit = ShortLists.USUAL;

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect();
    ObjectNode status = client.status(client.region(), json ? limit : ROWS_FOR_TEXT);
    try (Output out = new Output()) {
      if (json) {
        out.data(status.toString());
      } else {
        new StatusText().lines(status).forEach(out::data);
      }
    }
    return 0;
  }
}
