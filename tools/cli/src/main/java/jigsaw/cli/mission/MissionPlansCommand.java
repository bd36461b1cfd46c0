package jigsaw.cli.mission;

import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.AuditText;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(name = "plans", description = "Lists the changes whose time has not come.")
final class MissionPlansCommand implements Callable<Integer> {
  @Mixin private RegionOption cluster = new RegionOption();

  @Option(names = "--json", description = "Print one JSON plan a line.")
  private boolean json;

  @Override
  public Integer call() {
    cluster.gather(client -> client.document("plans").path("plans").valueStream(), this::print);
    return 0;
  }

  private void print(List<JsonNode> plans) {
    try (Output out = new Output()) {
      for (JsonNode plan : plans) {
        if (json) {
          out.data(plan.toString());
        } else {
          out.text(AuditText.describe(plan));
        }
      }
      if (plans.isEmpty() && !json) {
        out.text("No change is planned.");
      }
    }
  }
}
