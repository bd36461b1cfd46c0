package jigsaw.cli.shift;

import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "warnings",
    description =
        "Lists the places that are near their limit. A warning is advice, and no verdict.")
public final class WarningsCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print one JSON record a line.")
  private boolean json;

  @Override
  public Integer call() {
    JsonNode document = cluster.connect().document("warnings");
    try (Output out = new Output()) {
      for (JsonNode warning : document.path("warnings")) {
        if (json) {
          out.data(warning.toString());
        } else {
          out.text(describe(warning));
        }
      }
    }
    ClusterClient.requireWhole(document, "warnings may be missing");
    if (document.path("warnings").isEmpty() && !json) {
      System.err.println("No place is near its limit, by the evidence that has arrived.");
    }
    return 0;
  }

  private static String describe(JsonNode warning) {
    return Output.printable(warning.path("summary").asString())
        + (warning.hasNonNull("since") ? ", since " + warning.path("since").asString() : "");
  }
}
