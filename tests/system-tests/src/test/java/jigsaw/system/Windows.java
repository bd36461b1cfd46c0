package jigsaw.system;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/** Verdict lines spread out window by window, so that the cut into runs does not matter. */
final class Windows {
  record Key(String rule, String place, Instant start) {}

  private Windows() {}

  static Map<Key, JsonNode> of(String jsonLines, Duration window) {
    Map<Key, JsonNode> records = new LinkedHashMap<>();
    for (String line : jsonLines.lines().toList()) {
      JsonNode record = Json.MAPPER.readTree(line);
      Instant to = Instant.parse(record.get("to").asString());
      for (Instant start = Instant.parse(record.get("from").asString());
          start.isBefore(to);
          start = start.plus(window)) {
        Key key = new Key(record.get("rule").asString(), record.get("place").asString(), start);
        if (records.put(key, record) != null) {
          throw new AssertionError("two records cover " + key);
        }
      }
    }
    return records;
  }

  static Map<Key, String> answers(String jsonLines, Duration window) {
    Map<Key, String> answers = new LinkedHashMap<>();
    of(jsonLines, window)
        .forEach((key, record) -> answers.put(key, record.get("answer").asString()));
    return answers;
  }
}
