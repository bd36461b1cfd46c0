package jigsaw.robot;

import static jigsaw.robot.RobotLineFields.lacking;
import static jigsaw.robot.RobotLineFields.parse;
import static jigsaw.robot.RobotLineFields.statedMs;
import static jigsaw.robot.RobotLineFields.takeActingMs;
import static jigsaw.robot.RobotLineFields.takeFlag;
import static jigsaw.robot.RobotLineFields.takeNumbersId;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import jigsaw.agent.Line;
import jigsaw.agent.NumbersId;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Json;
import jigsaw.files.trace.SingleEventReader;
import jigsaw.robot.TimedLines.Timed;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the JSON lines of messages that get no reply, as those from a broker. One thread may use it
 * for all the robots that know the same mission.
 */
public final class MessageLines {
  /** Failing is slow, so the rest of a message with this many bad lines is not read. */
  private static final int MOST_BAD_LINES = 16;

  private static final Set<String> NO_EVENTS = Set.of("alive", "end", "recovered");

  /** The fields by which a line speaks of its source. */
  private static final Pattern OF_SOURCE =
      Pattern.compile("\"(acting|clock_set|feed|interrupted|numbers_|records_first)");

  /**
   * What a message holds.
   *
   * @param problem why a line was refused, or null if none was
   * @param problemMs the earliest time that a refused line gives, or else the message's arrival
   */
  public record Reading(List<Line> lines, @Nullable String problem, long problemMs) {}

  private final SingleEventReader events;
  private final LineGrammar grammar;

  public MessageLines(Mission mission) {
    events = new SingleEventReader(mission);
    grammar =
        new LineGrammar(
            (fields, _) -> events.event(Json.MAPPER.writeValueAsBytes(fields)), events::concerns);
  }

  /** Reads a message from the robot of that name. Each line that it gives is numbered. */
  public Reading read(byte[] message, String robot, long arrivedMs) {
    List<Line> lines = new ArrayList<>(1);
    String problem = null;
    long problemMs = arrivedMs;
    int badLines = 0;
    for (int start = 0, end; start < message.length && badLines < MOST_BAD_LINES; start = end + 1) {
      end = endOfLine(message, start);
      Line plain = plainEvent(message, start, end - start);
      if (plain != null) {
        lines.add(plain);
        continue;
      }
      byte[] text = Arrays.copyOfRange(message, start, end);
      if (isBlank(text)) {
        continue;
      }
      Timed timed = new Timed(text, arrivedMs, arrivedMs, false, true);
      try {
        lines.add(line(timed, robot));
      } catch (JacksonException | IllegalArgumentException e) {
        badLines++;
        problem = problem == null ? causeOf(e) : problem;
        problemMs = Math.min(problemMs, statedMs(text).orElse(arrivedMs));
        grammar
            .limitsIn(timed, true)
            .filter(line -> !line.source().isEmpty())
            .ifPresent(lines::add);
      }
    }
    return new Reading(lines, problem, problemMs);
  }

  /** Nearly all lines only tell of an event, and need no tree. Null leaves a line to the rest. */
  private @Nullable Line plainEvent(byte[] message, int start, int length) {
    try {
      SingleEventReader.Numbered read =
          length > TimedLines.MAX_LINE_BYTES
              ? null
              : events.numberedEvent(message, start, length, NO_EVENTS);
      if (read == null || read.source().isEmpty()) {
        return null;
      }
      String rest = read.event().extra();
      return !rest.isEmpty() && OF_SOURCE.matcher(rest).find()
          ? null
          : Line.of(read.event()).numbered(read.source(), read.number());
    } catch (JacksonException | IllegalArgumentException _) {
      return null;
    }
  }

  private Line line(Timed timed, String robot) {
    ObjectNode fields = parse(timed.text());
    List<String> lacking = lacking(fields);
    if (!lacking.isEmpty()) {
      throw new IllegalArgumentException("add " + String.join("; ", lacking));
    }
    JsonNode named = fields.remove("agent");
    if (named != null && !Unicode.same(named.asString(""), robot)) {
      throw new IllegalArgumentException("its 'agent' is not the robot that its topic names");
    }
    if (takeFlag(fields, "interrupted", false)) {
      throw new IllegalArgumentException("it says that an action was interrupted");
    }
    // A robot that gets no reply cannot know that its action was recorded first.
    fields.remove("records_first");
    Optional<NumbersId> id = takeNumbersId(fields);
    long actingMs = takeActingMs(fields);
    Line line = grammar.line(fields, timed, Json.MAPPER.createObjectNode(), true);
    String defect = line.event().defect();
    if (defect != null) {
      throw new IllegalArgumentException("it cannot be recorded: " + defect);
    }
    return id.map(line::countedBy).orElse(line).acting(actingMs);
  }

  private static String causeOf(RuntimeException refusal) {
    return refusal instanceof JacksonException json
        ? "not valid JSON: " + Json.cause(json)
        : String.valueOf(refusal.getMessage());
  }

  private static int endOfLine(byte[] message, int start) {
    int end = start;
    while (end < message.length && message[end] != '\n') {
      end++;
    }
    return end;
  }

  private static boolean isBlank(byte[] text) {
    for (byte one : text) {
      if (one != ' ' && one != '\t' && one != '\r') {
        return false;
      }
    }
    return true;
  }
}
