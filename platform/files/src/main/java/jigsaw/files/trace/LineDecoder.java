package jigsaw.files.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.trace.LineFields.Field;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a line's fields their meaning. Methods throw IllegalArgumentException with the cause. */
final class LineDecoder {
  private static final List<String> LINK_KEYS =
      List.of("agents", "delay_ms", "jitter_ms", "kbit_s", "loss");
  private static final Set<String> POSITION_WORDS =
      Set.of("lat", "lon", "lng", "long", "latitude", "longitude");

  private final LineFields fields;
  private final Roster roster;
  private final Set<String> kinds;
  private final Set<String> ownActions;
  private final Mission mission;

  LineDecoder(LineFields fields, Mission mission, Roster roster, Set<String> kinds) {
    this.fields = fields;
    this.ownActions = mission.ownActions();
    this.mission = mission;
    this.roster = roster;
    this.kinds = kinds;
  }

  boolean isLink() {
    return !fields.has(Field.AGENT) && fields.has(Field.LINK);
  }

  int agent() {
    return agentNamed(fields.name(Field.AGENT));
  }

  Event event(long seq) {
    long timeMs = fields.timeMs(Field.T);
    String typeName = fields.name(Field.TYPE);
    EventType type = typeNamed(typeName);
    double lat = 0;
    double lon = 0;
    boolean hasLat = fields.has(Field.LAT);
    if (fields.has(Field.LON) || hasLat) {
      lat = fields.number(Field.LAT);
      lon = fields.number(Field.LON);
      Degrees.check(lat, lon);
    }
    long value =
        switch (type) {
          case EMIT -> fields.count(Field.AMOUNT);
          case BLIND -> untilMs(timeMs);
          case OFF -> fields.has(Field.UNTIL) ? untilMs(timeMs) : Event.NO_UNTIL;
          default -> 0;
        };
    String label =
        switch (type) {
          case COLLECT -> fields.name(Field.KIND);
          case OTHER -> typeName;
          default -> "";
        };
    String site =
        type == EventType.COLLECT && fields.has(Field.SITE) ? fields.name(Field.SITE) : "";
    ObjectNode rest = fields.unused();
    if (type == EventType.BLIND && rest != null && rest.has("concerns")) {
      label = ConcernsJson.read(rest.remove("concerns"), kinds, ownActions).label();
    }
    if (type == EventType.BLIND && rest != null && rest.path(ConcernsJson.ALL_BUT).isString()) {
      String heard = rest.remove(ConcernsJson.ALL_BUT).asString();
      label = new Concerns(label).and(ConcernsJson.allActionsBut(heard, kinds, ownActions)).label();
    }
    String extra = rest == null || rest.isEmpty() ? "" : rest.toString();
    Event event =
        new Event(
            seq, timeMs, type, Degrees.toE7(lat), Degrees.toE7(lon), value, label, site, extra);
    String defect = event.defect();
    if (defect != null) {
      throw new IllegalArgumentException("the event cannot be recorded: " + defect);
    }
    return event;
  }

  /** Refuses an event that has no fix only because its position goes by other names. */
  void refuseMisnamedPosition() {
    ObjectNode rest = fields.has(Field.LAT) ? null : fields.unused();
    for (String key : rest == null ? List.<String>of() : rest.propertyNames()) {
      if (POSITION_WORDS.contains(Spelling.plain(key))) {
        throw new IllegalArgumentException(
            "the event has '" + key + "', but a position is given by 'lat' and 'lon'");
      }
    }
  }

  TraceLine.LinkChange link() {
    long timeMs = fields.timeMs(Field.T);
    TraceLine.Effect effect =
        Json.constant(TraceLine.Effect.values(), fields.name(Field.LINK), "link state");
    ObjectNode rest = Objects.requireNonNullElseGet(fields.unused(), Json.MAPPER::createObjectNode);
    for (String key : rest.propertyNames()) {
      if (!LINK_KEYS.contains(key) && Spelling.nearest(key, LINK_KEYS, 2) != null) {
        throw new IllegalArgumentException(Spelling.unknown("key", key, LINK_KEYS));
      }
    }
    if (!rest.path("agents").isArray()) {
      throw new IllegalArgumentException("a link line needs 'agents', a list of names");
    }
    List<Integer> agents = new ArrayList<>();
    for (JsonNode name : rest.path("agents")) {
      agents.add(agentNamed(name.isString() ? name.asString() : name.toString()));
    }
    return new TraceLine.LinkChange(
        timeMs,
        effect,
        List.copyOf(agents),
        (int) Math.round(setting(rest, "delay_ms", 3_600_000)),
        (int) Math.round(setting(rest, "jitter_ms", 3_600_000)),
        (int) Math.ceil(setting(rest, "kbit_s", 1_000_000_000)),
        setting(rest, "loss", 1));
  }

  private int agentNamed(String name) {
    int agent = roster.agentNamed(name);
    if (agent < 0) {
      throw new IllegalArgumentException(
          "agent '"
              + name
              + "' is not on the roster"
              + Spelling.hint(name, mission.agents().stream().map(AgentSpec::name).toList()));
    }
    return agent;
  }

  private long untilMs(long timeMs) {
    long untilMs = fields.timeMs(Field.UNTIL);
    if (untilMs < timeMs) {
      throw new IllegalArgumentException(
          "'until' (" + Times.format(untilMs) + ") is before the event's time");
    }
    return untilMs;
  }

  private static EventType typeNamed(String name) {
    return switch (name) {
      case "position" -> EventType.POSITION;
      case "emit" -> EventType.EMIT;
      case "collect" -> EventType.COLLECT;
      case "blind" -> EventType.BLIND;
      case "off" -> EventType.OFF;
      default -> EventType.OTHER;
    };
  }

  private static double setting(ObjectNode line, String key, int max) {
    JsonNode value = line.path(key);
    if (value.isMissingNode() || value.isNull()) {
      return 0;
    }
    if (!value.isNumber() || value.asDouble() < 0 || value.asDouble() > max) {
      throw new IllegalArgumentException("'" + key + "' must be a number from 0 to " + max);
    }
    return value.asDouble();
  }
}
