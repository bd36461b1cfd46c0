package jigsaw.files.trace;

import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/** The line that stands among an agent's stored events for a run of them that has expired. */
public final class ExpiredLine {
  private ExpiredLine() {}

  public static String of(String agent, long first, long last) {
    return Json.MAPPER
        .createObjectNode()
        .put("agent", agent)
        .put("expired", true)
        .put("first", first)
        .put("last", last)
        .toString();
  }

  /** An event may carry any other field, but always has a number. */
  public static boolean matches(JsonNode line) {
    return line.has("expired") && !line.has("seq");
  }

  public static long first(JsonNode line) {
    return line.path("first").asLong();
  }

  public static long last(JsonNode line) {
    return line.path("last").asLong();
  }
}
