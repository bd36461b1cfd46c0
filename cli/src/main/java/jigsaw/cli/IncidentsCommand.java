package jigsaw.cli;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import jigsaw.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "incidents", description = "Lists incidents, newest first.")
final class IncidentsCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Print one JSON record a line.")
  private boolean json;

  @Option(
      names = "--kind",
      paramLabel = "KINDS",
      description = "Some of breach, limits, contradiction, blocked and lost, with commas.")
  private String kinds = "";

  @Override
  public Integer call() {
    ClusterClient client = ClusterClient.connect(cluster.folder());
    // New incidents push older ones onto later pages while these are read.
    Set<String> printed = new HashSet<>();
    try (Output out = new Output()) {
      for (long offset = 0; offset >= 0; ) {
        ObjectNode page =
            client.document("incidents", "kind", kinds, "offset", Long.toString(offset));
        for (JsonNode incident : page.path("incidents")) {
          if (printed.add(incident.path("id").asString())) {
            print(incident, out);
          }
        }
        offset = page.hasNonNull("next_offset") ? page.path("next_offset").asLong() : -1;
      }
      if (printed.isEmpty() && !json) {
        out.text("No incident is on record.");
      }
    }
    return 0;
  }

  private void print(JsonNode incident, Output out) {
    if (json) {
      out.data(incident.toString());
      return;
    }
    JsonNode note = incident.path("acknowledged");
    String acknowledged =
        note.isObject()
            ? "\n    acknowledged by "
                + note.path("who").asString()
                + ": "
                + note.path("note").asString()
            : "";
    String state = incident.hasNonNull("resolved") ? "resolved" : "OPEN";
    out.text(
        "%s  %-8s  %s%s"
            .formatted(
                incident.path("id").asString(),
                state,
                incident.path("summary").asString(),
                acknowledged));
  }
}
