package jigsaw.robot;

import static jigsaw.robot.RobotLineFields.clockSetMs;
import static jigsaw.robot.RobotLineFields.count;
import static jigsaw.robot.RobotLineFields.nameField;
import static jigsaw.robot.RobotLineFields.parse;
import static jigsaw.robot.RobotLineFields.sourceName;
import static jigsaw.robot.RobotLineFields.statedMs;
import static jigsaw.robot.RobotLineFields.takeFlag;
import static jigsaw.robot.RobotLineFields.timeMs;

import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.agent.Line;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.robot.TimedLines.Timed;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the fields of one JSON line mean, however the line has come. Each refusal is an
 * IllegalArgumentException.
 */
final class LineGrammar {
  private static final Concerns NOTHING = Concerns.action("");

  private final BiFunction<ObjectNode, ObjectNode, Event> eventOf;
  private final Function<JsonNode, Concerns> concernsOf;

  /**
   * Both functions go by the mission.
   *
   * @param eventOf reads an event from its fields, and may add a note to the reply
   */
  LineGrammar(
      BiFunction<ObjectNode, ObjectNode, Event> eventOf, Function<JsonNode, Concerns> concernsOf) {
    this.eventOf = eventOf;
    this.concernsOf = concernsOf;
  }

  /** Unless its source is believed, it neither records first nor ends any doubt. */
  Line line(ObjectNode fields, Timed timed, ObjectNode reply, boolean believed) {
    boolean ownTime = fields.hasNonNull("t");
    long setByMs = clockSetMs(fields, "clock_set");
    boolean corrected = fields.remove("clock_set") != null;
    String field = nameField(fields);
    String source = sourceName(fields);
    JsonNode number = fields.remove(field + "_seq");
    if (number != null) {
      fields.remove(field);
    }
    String type = fields.path("type").asString("");
    boolean unlessBreach = takeFlag(fields, "unless_breach", false) && believed;
    if (!believed
        && (type.equals("recovered")
            || (type.equals("alive") && takeFlag(fields, "records_first", false)))) {
      reply.put(
          "note", "with no 'numbers_id', neither 'records_first' nor 'recovered' is believed");
    }
    Line line =
        switch (type) {
          case "alive" -> signOfLife(Line.Kind.ALIVE, fields, reply);
          case "end" -> signOfLife(Line.Kind.END, fields, reply);
          case "recovered" -> believed ? recovered(fields) : forNothing(recovered(fields));
          default -> Line.of(eventOf.apply(fields, reply));
        };
    if (number != null) {
      line = line.numbered(source, count(number, "'" + field + "_seq' must be a whole number"));
    }
    line = unlessBreach ? line.unlessBreach() : line;
    line = corrected ? line.afterClockSet(setByMs) : line;
    // An off that nothing has followed holds now, whenever it was written.
    boolean holds = line.event().type() == EventType.OFF && timed.newest();
    return ownTime || line.kind() == Line.Kind.RECOVERED
        ? line
        : line.writtenBetween(holds ? timed.untilMs() : timed.fromMs(), timed.untilMs());
  }

  private Line signOfLife(Line.Kind kind, ObjectNode fields, ObjectNode reply) {
    String type = fields.path("type").asString("");
    boolean placed = fields.has("lat") || fields.has("lon");
    if (Stream.of("kind", "site", "amount", "until").anyMatch(fields::hasNonNull)
        || (placed && kind != Line.Kind.ALIVE)) {
      throw new IllegalArgumentException(
          "an '%s' cannot tell of an event; send that as a line of its own".formatted(type));
    }
    JsonNode concerns = fields.remove("concerns");
    boolean recordsFirst = takeFlag(fields, "records_first", false);
    boolean vouchesOnly = !takeFlag(fields, "still", true) && kind == Line.Kind.ALIVE;
    Line line =
        placed
            ? Line.of(Line.Kind.FIX, eventOf.apply(fields.put("type", "position"), reply))
            : Line.of(
                vouchesOnly ? Line.Kind.VOUCH : kind,
                fields.hasNonNull("t") ? timeMs(fields.get("t")) : 0);
    line = recordsFirst ? line.recordingFirst() : line;
    return concerns == null ? line : line.concerning(concernsOf.apply(concerns));
  }

  /** The same recovery, which still takes its number, but is of no action at all. */
  private static Line forNothing(Line recovery) {
    return Line.recovered(recovery.event().timeMs(), recovery.event().value(), NOTHING);
  }

  private Line recovered(ObjectNode fields) {
    if (takeFlag(fields, "first_start", false)) {
      return Line.recoveredFirstStart(
          fields.hasNonNull("t") ? timeMs(fields.get("t")) : InstantSource.system().millis());
    }
    if (!fields.hasNonNull("from")
        || !fields.hasNonNull("until")
        || Stream.of("kind", "site", "amount").anyMatch(fields::hasNonNull)) {
      throw new IllegalArgumentException(
          "a 'recovered' has 'from' and 'until', and tells of no action");
    }
    long fromMs = timeMs(fields.get("from"));
    long untilMs = timeMs(fields.get("until"));
    if (fromMs > untilMs) {
      throw new IllegalArgumentException("its 'from' is after its 'until'");
    }
    JsonNode concerns = fields.get("concerns");
    return Line.recovered(
        fromMs, untilMs, concerns == null ? Concerns.ALL : concernsOf.apply(concerns));
  }

  /**
   * What a refused line still says that its source does not vouch for: all but its concerns, or a
   * blind's span.
   */
  Optional<Line> limitsIn(Timed refused, boolean onSocket) {
    try {
      ObjectNode fields = parse(refused.text());
      String source = nameField(fields);
      if (onSocket && !(fields.hasNonNull(source) && fields.hasNonNull(source + "_seq"))) {
        return Optional.empty();
      }
      String type = fields.path("type").asString("");
      if (type.equals("blind") && fields.path("t").isNumber()) {
        fields.put("t", (long) fields.path("t").asDouble());
      }
      if (statedMs(fields).isEmpty()) {
        fields.remove(List.of("t", "clock_set"));
      }
      JsonNode concerns = fields.path("concerns");
      JsonNode until = fields.path("until");
      fields.retain("type", "t", "clock_set", source, source + "_seq");
      ObjectNode unread = Json.MAPPER.createObjectNode();
      if (type.equals("blind")) {
        fields.put("until", until.isNumber() ? (long) Math.ceil(until.asDouble()) : timeMs(until));
        // The reader wants a start that is not after its end.
        boolean dated = fields.putIfAbsent("t", fields.get("until")) != null;
        Line blind = line(fields, refused, unread, false);
        return Optional.of(
            dated ? blind : blind.writtenBetween(refused.fromMs(), refused.untilMs()));
      } else if (type.equals("alive") && !concerns.isMissingNode() && !concerns.isNull()) {
        Line alive = line(fields.put("still", false), refused, unread, false);
        // Kept lines may follow on a socket, so with no time of its own it vouches for none.
        alive =
            alive.ownTime() || !onSocket
                ? alive
                : alive.writtenBetween(refused.untilMs() - Event.MAX_TIME_MS, refused.untilMs());
        return Optional.of(alive.concerning(unchecked(concerns)));
      }
    } catch (InputException | JacksonException | IllegalArgumentException _) {
      // It is doubt at its own time, like any line that cannot be read.
    }
    return Optional.empty();
  }

  /** A word that the mission does not know speaks for nothing, until it does. */
  private static Concerns unchecked(JsonNode words) {
    Concerns all =
        words
            .valueStream()
            .map(word -> word.isString() ? word.asString() : "")
            .map(word -> new Concerns(word).isAll() ? Concerns.action(word) : new Concerns(word))
            .reduce(NOTHING, Concerns::and);
    return all.isAll() ? NOTHING : all;
  }
}
