package jigsaw.operator.explain;

import jigsaw.client.ClusterClient;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.EventLookup;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the lines of stored evidence as the rules count them. Late records are unwrapped. */
final class EvidenceLines {
  private EvidenceLines() {}

  static EventLookup lookup(ClusterClient cluster) {
    return (range, fromMs, toMs, events) ->
        cluster.evidence(
            range.agent(),
            range.first(),
            range.last(),
            new ClusterClient.Period(fromMs, toMs),
            text -> {
              ObjectNode line = (ObjectNode) Json.MAPPER.readTree(text);
              if (!ExpiredLine.matches(line)) {
                events.accept(eventOf(unwrapped(line)));
              }
            });
  }

  /** The event that a late record holds, with the record's number and as {@code late} its stamp. */
  static ObjectNode unwrapped(ObjectNode line) {
    if (!line.path("type").asString("").equals("late")
        || !(line.path("record") instanceof ObjectNode held)
        || !held.path("t").isIntegralNumber()) {
      return line;
    }
    ObjectNode event = held.deepCopy();
    event.set("agent", line.path("agent")).set("seq", line.path("seq"));
    return event.set("late", line.path("t"));
  }

  /** The event as a rule reads it. Its other fields are the whole line's. */
  static Event eventOf(JsonNode line) {
    long timeMs = line.path("t").asLong(0);
    int lat = Degrees.toE7(line.path("lat").asDouble(0));
    int lon = Degrees.toE7(line.path("lon").asDouble(0));
    Event event =
        switch (line.path("type").asString("")) {
          case "emit" -> Event.emit(timeMs, lat, lon, line.path("amount").asLong(0));
          case "collect" ->
              Event.collect(
                  timeMs, lat, lon, line.path("kind").asString(""), line.path("site").asString(""));
          case "position", "blind", "off" -> Event.position(timeMs, lat, lon);
          default ->
              new Event(
                  0, timeMs, EventType.OTHER, lat, lon, 0, line.path("type").asString(""), "", "");
        };
    // A late record that an agent wrote keeps the event's other fields apart.
    ObjectNode fields = ((ObjectNode) line).deepCopy();
    line.path("fields").forEachEntry(fields::putIfAbsent);
    return new Event(
        line.path("seq").asLong(0),
        timeMs,
        event.type(),
        lat,
        lon,
        event.value(),
        event.label(),
        event.site(),
        fields.toString());
  }
}
