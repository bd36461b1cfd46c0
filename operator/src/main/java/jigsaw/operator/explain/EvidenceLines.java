package jigsaw.operator.explain;

import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.EventLookup;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the lines of stored evidence as the rules count them. Late records are unwrapped. */
public final class EvidenceLines {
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
              if (!ExpiredLine.matches(line) && line.path("t").asLong() < toMs) {
                events.accept(eventOf(unwrapped(line)));
              }
            });
  }

  /** The event that a late record holds, with the record's number and as {@code late} its stamp. */
  public static ObjectNode unwrapped(ObjectNode line) {
    if (!line.path("type").asString("").equals("late")
        || !(line.path("record") instanceof ObjectNode held)
        || !held.path("t").isIntegralNumber()) {
      return line;
    }
    ObjectNode event = held.deepCopy();
    event.set("agent", line.path("agent")).set("seq", line.path("seq"));
    return event.set("late", line.path("t"));
  }

  /** The event as its log has it: a blind or an off is one, and a late record stays wrapped. */
  public static Event storedEventOf(JsonNode line) {
    Event read = eventOf(line);
    long untilMs = line.path("until").asLong(0);
    List<String> concerns =
        line.path("concerns").valueStream().map(word -> word.asString("")).toList();
    return switch (line.path("type").asString("")) {
      case "blind" ->
          Event.blind(
                  0, read.latE7(), read.lonE7(), untilMs, new Concerns(String.join(" ", concerns)))
              .stamped(read.seq(), read.timeMs());
      case "off" ->
          Event.off(0, read.latE7(), read.lonE7(), untilMs).stamped(read.seq(), read.timeMs());
      default -> read;
    };
  }

  /** The event as a rule reads it. Its other fields are the whole line's. */
  public static Event eventOf(JsonNode line) {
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
