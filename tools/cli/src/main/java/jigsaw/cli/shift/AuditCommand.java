package jigsaw.cli.shift;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import jigsaw.cli.io.AuditText;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "audit", description = "Prints every change to the cluster: who, when and why.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private RegionOption cluster = new RegionOption();

  @Option(names = "--json", description = "Print one JSON entry a line.")
  private boolean json;

  @Override
  public Integer call() {
    cluster.gather(client -> client.audit().stream().map(Json.MAPPER::readTree), this::print);
    return 0;
  }

  private void print(List<JsonNode> entries) {
    if (cluster.folder().spansRegions()) {
      // Regions that were once one have the same entries from then.
      Set<JsonNode> seen = new HashSet<>();
      entries.removeIf(entry -> !seen.add(((ObjectNode) entry).deepCopy().without("region")));
      entries.sort(Comparator.comparingLong(entry -> Times.parse(entry.path("at").asString())));
    }
    try (Output out = new Output()) {
      for (JsonNode entry : entries) {
        if (json) {
          out.data(entry.toString());
        } else {
          out.text(AuditText.describe(entry));
        }
      }
      if (entries.isEmpty() && !json) {
        out.text("Nothing has been changed since the cluster was made.");
      }
    }
  }
}
