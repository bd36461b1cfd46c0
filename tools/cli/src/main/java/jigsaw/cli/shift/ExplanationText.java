package jigsaw.cli.shift;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.PagedList;
import jigsaw.client.ClusterClient;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Prints why a verdict is what it is, for a person. */
record ExplanationText(ClusterClient client, boolean all, Output out) {
  static List<String> query(String rule, String place, String at, boolean all) {
    return List.of("rule", rule, "place", place, "at", at, "all_events", Boolean.toString(all));
  }

  void print(String rule, String place, String at) {
    AtomicBoolean first = new AtomicBoolean(true);
    JsonNode partial =
        PagedList.forEach(
            client,
            "explain",
            query(rule, place, at, all),
            page -> print(page, place, first.getAndSet(false)));
    ClusterClient.requireWhole(partial, "some agents are not listed");
  }

  private void print(JsonNode page, String place, boolean first) {
    if (first) {
      VerdictText text = new VerdictText(client.about(place).mission());
      Stream.concat(Stream.of(page.path("verdict")), page.path("contradicted_by").valueStream())
          .forEach(record -> out.text(text.describe(record)));
      if (page.has("measure")) {
        out.text("By how much: " + page.path("measure").path("text").asString());
      }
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
    page.path("unavailable_events")
        .forEach(
            run ->
                out.text(
                    "%s #%d to #%d are UNAVAILABLE: region %s is away"
                        .formatted(
                            run.path("agent").asString(),
                            run.path("first").asLong(),
                            run.path("last").asLong(),
                            run.path("region").asString())));
    page.path("summed_in")
        .forEach(
            region ->
                out.text(
                    "region %1$s sums its agents up: see --share %1$s"
                        .formatted(region.asString())));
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
              .collect(
                  Collectors.joining(
                      "", head, piece.has("offending") ? "  <- broke the limit" : "")));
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
