package jigsaw.cli.shift;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.files.text.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(name = "audit", description = "Prints every change to the cluster: who, when and why.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Print one JSON entry a line.")
  private boolean json;

  @Override
  public Integer call() {
    List<String> entries = ClusterClient.connect(cluster.folder()).audit();
    try (Output out = new Output()) {
      for (String entry : entries) {
        if (json) {
          out.data(entry);
        } else {
          out.text(describe(Json.MAPPER.readTree(entry)));
        }
      }
      if (entries.isEmpty() && !json) {
        out.text("Nothing has been changed since the cluster was made.");
      }
    }
    return 0;
  }

  public static String describe(JsonNode entry) {
    return "#%d  %s  %s by %s: %s%s"
        .formatted(
            entry.path("revision").asLong(),
            entry.path("at").asString(),
            entry.path("action").asString(),
            entry.path("who").asString(),
            entry.path("reason").asString(),
            changesOf(entry));
  }

  public static String changesOf(JsonNode entry) {
    return entry
        .path("changes")
        .valueStream()
        .map(change -> "\n    " + change.asString())
        .collect(Collectors.joining());
  }
}
