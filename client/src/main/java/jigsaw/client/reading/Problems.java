package jigsaw.client.reading;

import java.util.Map;
import java.util.TreeMap;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The latest problem of each agent and cause, whichever node saw it. */
public final class Problems {
  private final Map<String, JsonNode> latest = new TreeMap<>();

  /** Adds those that one node lists under {@code problems}. */
  public void addFrom(JsonNode report) {
    for (JsonNode problem : report.path("problems")) {
      latest.merge(
          problem.path("agent").asString("") + " " + problem.path("cause").asString(),
          problem,
          (one, other) -> timeOf(one) >= timeOf(other) ? one : other);
    }
  }

  public ArrayNode toJson() {
    return Json.MAPPER.createArrayNode().addAll(latest.values());
  }

  private static long timeOf(JsonNode problem) {
    return Times.parse(problem.path("at").asString());
  }
}
