package jigsaw.robot;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.agent.Line;
import jigsaw.agent.NumbersId;
import jigsaw.agent.SourceClaims;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the fields that every JSON line may have. Each refusal is an IllegalArgumentException. */
final class RobotLineFields {
  private static final String DEFAULT_SOURCE = "main";

  private RobotLineFields() {}

  static ObjectNode parse(byte[] line) {
    if (line.length > TimedLines.MAX_LINE_BYTES) {
      throw new IllegalArgumentException(
          "the line is longer than " + TimedLines.MAX_LINE_BYTES + " bytes");
    }
    if (Json.STRICT.readTree(line) instanceof ObjectNode fields) {
      return fields;
    }
    throw new IllegalArgumentException("expected one JSON object on each line");
  }

  static List<String> lacking(ObjectNode fields) {
    List<String> lacking = new ArrayList<>();
    String name = nameField(fields);
    if (!fields.hasNonNull(name)) {
      lacking.add("'%s', a name that this program keeps".formatted(name));
    }
    if (!fields.hasNonNull(name + "_seq")) {
      lacking.add(
          "'%s_seq', which counts its events from 1, also across restarts (an 'alive' or 'end' has the last one's, or 0)"
              .formatted(name));
    }
    if (!fields.hasNonNull("t")) {
      lacking.add("'t', the time in epoch milliseconds");
    }
    return lacking;
  }

  /** Programs may also say {@code feed} and {@code feed_seq}. */
  static String nameField(ObjectNode fields) {
    return fields.has("feed_seq") && !fields.has("source_seq") ? "feed" : "source";
  }

  static String sourceName(ObjectNode fields) {
    String field = nameField(fields);
    JsonNode source = fields.get(field);
    if (!fields.has(field + "_seq")) {
      return Line.UNNUMBERED;
    } else if (source != null && (!source.isString() || source.asString().isEmpty())) {
      throw new IllegalArgumentException("'" + field + "' must be a name");
    }
    return source == null ? DEFAULT_SOURCE : source.asString();
  }

  static boolean tellsOfNothing(ObjectNode fields) {
    return Set.of("alive", "end").contains(fields.path("type").asString(""))
        && Stream.of("lat", "lon", "kind", "site", "amount", "until").noneMatch(fields::has);
  }

  /** The time of a line that is refused, if that much can be read. */
  static OptionalLong statedMs(byte[] line) {
    try {
      return statedMs(parse(line));
    } catch (JacksonException | IllegalArgumentException e) {
      return OptionalLong.empty();
    }
  }

  static OptionalLong statedMs(ObjectNode fields) {
    try {
      return fields.hasNonNull("t")
          ? OptionalLong.of(Times.inRange(timeMs(fields.get("t"))))
          : OptionalLong.empty();
    } catch (JacksonException | IllegalArgumentException e) {
      return OptionalLong.empty();
    }
  }

  static boolean takeFlag(ObjectNode fields, String name, boolean byDefault) {
    JsonNode flag = fields.remove(name);
    if (flag != null && !flag.isBoolean()) {
      throw new IllegalArgumentException("'" + name + "' must be true or false");
    }
    return flag == null ? byDefault : flag.asBoolean();
  }

  static Optional<NumbersId> takeNumbersId(ObjectNode fields) {
    JsonNode id = fields.remove("numbers_id");
    if (id == null) {
      return Optional.empty();
    }
    // The birth must be by the clock of this line's 't', since the agent converts both alike.
    long setByMs =
        fields.has("numbers_clock_set")
            ? clockSetMs(fields, "numbers_clock_set") - clockSetMs(fields, "clock_set")
            : 0;
    fields.remove("numbers_clock_set");
    return Optional.of(NumbersId.parse(id.isString() ? id.asString() : "").afterClockSet(setByMs));
  }

  static long takeActingMs(ObjectNode fields) {
    JsonNode since = fields.remove("acting");
    if (since == null || since.isNull()) {
      return SourceClaims.NOT_ACTING;
    }
    long sinceMs = since.isString() || since.isIntegralNumber() ? timeMs(since) : 0;
    if (sinceMs <= 0) {
      throw new IllegalArgumentException("'acting' must be the time of an action");
    }
    return Times.inRange(sinceMs);
  }

  /** By how much that field says that the clock has been set, or 0 if it is missing. */
  static long clockSetMs(ObjectNode fields, String name) {
    JsonNode byMs = fields.get(name);
    long setMs = byMs == null ? 0 : count(byMs, "'" + name + "' must be whole milliseconds");
    return Math.clamp(setMs, -Event.MAX_TIME_MS, Event.MAX_TIME_MS);
  }

  static long timeMs(JsonNode time) {
    return time.isString()
        ? Times.parse(time.asString())
        : count(time, "a time must be RFC 3339 or an integer of epoch milliseconds");
  }

  static long count(JsonNode value, String complaint) {
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new IllegalArgumentException(complaint);
    }
    return value.asLong();
  }
}
