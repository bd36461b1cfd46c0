package jigsaw.cli;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import jigsaw.client.ClusterClient;
import jigsaw.core.spec.Mission;
import jigsaw.files.Times;
import jigsaw.files.VerdictJson;
import jigsaw.files.VerdictText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "explain",
    description = "Shows a Violation's events, an Unknown's blockers, or what a Clear rests on.")
final class ExplainCommand implements Callable<Integer> {
  @Mixin private VerdictAddress address = new VerdictAddress();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Print each page as one line of JSON.")
  private boolean json;

  @Option(
      names = "--all",
      description = "List every event in a Violation's ranges, and every sealed agent of a Clear.")
  private boolean all;

  @Override
  public Integer call() {
    String at = Long.toString(address.timeMs());
    ClusterClient client = ClusterClient.connect(cluster.folder());
    try (Output out = new Output()) {
      for (long offset = 0; offset >= 0; ) {
        ObjectNode page =
            client.document(
                "explain",
                "rule",
                address.rule,
                "place",
                address.place,
                "at",
                at,
                "all_events",
                Boolean.toString(all),
                "offset",
                Long.toString(offset),
                "limit",
                "10000");
        if (json) {
          out.data(page.toString());
        } else {
          print(page, offset == 0, client.mission(), out);
        }
        offset = page.hasNonNull("next_offset") ? page.path("next_offset").asLong() : -1;
      }
    }
    return 0;
  }

  private void print(JsonNode page, boolean first, Mission mission, Output out) {
    if (first) {
      out.text(
          new VerdictText(mission)
              .describe(new VerdictJson(mission).read(page.path("verdict")).verdict()));
      page.path("blockers").forEach(blocker -> out.text(reason("blocks", blocker)));
      if (page.path("evidence_expired").asBoolean(false)) {
        out.text("Evidence of that time has expired. The verdict stands.");
      }
      if (page.has("sealed")) {
        out.text(
            "%d agents are sealed through the window, and %d are excused."
                .formatted(page.path("sealed").asLong(), page.path("excused").asLong()));
      }
    }
    for (JsonNode agent : page.path("agents")) {
      if (all || agent.path("excused").asBoolean()) {
        out.text(reason(agent.path("excused").asBoolean() ? "is excused" : "is in", agent));
      }
    }
    page.path("expired").forEach(run -> out.text(EvidenceCommand.describe(run.toString())));
    for (JsonNode piece : page.path("events")) {
      ObjectNode event = (ObjectNode) piece.path("event");
      String head =
          "%s  %s (%s) #%d %s"
              .formatted(
                  Times.format(event.path("t").asLong()),
                  event.path("agent").asString(),
                  piece.path("squad").asString(),
                  event.path("seq").asLong(),
                  event.path("type").asString());
      event.remove(List.of("t", "agent", "seq", "type"));
      out.text(
          event
              .propertyStream()
              .map(field -> " " + field.getKey() + "=" + field.getValue())
              .collect(Collectors.joining("", head, "")));
    }
  }

  private static String reason(String role, JsonNode agent) {
    return "%s (%s) %s: %s"
        .formatted(
            agent.path("agent").asString(),
            agent.path("squad").asString(),
            role,
            agent.path("why").asString());
  }
}
