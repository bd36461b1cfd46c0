package jigsaw.check;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.TextFile;
import jigsaw.files.text.Values;
import tools.jackson.databind.node.ObjectNode;

/** Runs a text file of events, jams and expected answers on the real engine. */
public final class Scenarios {
  /** How many expectations were met, and those that were not. */
  public record Outcome(int met, List<FileProblem> unmet) {}

  private final Mission mission;
  private final Path file;
  private final List<String> agents;
  private final List<String> kinds;
  private final List<FileProblem> unmet = new ArrayList<>();
  private PartialCheck rehearsal;
  private String title = "";
  private long nowMs;
  private int line;
  private int met;

  private Scenarios(Mission mission, Path file) {
    this.mission = mission;
    this.file = file;
    agents = mission.agents().stream().map(AgentSpec::name).toList();
    kinds =
        Stream.concat(
                mission.rules().stream().map(RuleSpec::kinds),
                mission.agents().stream().map(AgentSpec::kinds))
            .flatMap(List::stream)
            .distinct()
            .toList();
    rehearsal = new PartialCheck(mission);
  }

  /** Throws an InputException with every line that cannot be read. */
  public static Outcome run(Mission mission, Path file) {
    return new Scenarios(mission, file).runAll();
  }

  private Outcome runAll() {
    List<FileProblem> errors = new ArrayList<>();
    for (String text : TextFile.read(file).lines().map(String::strip).toList()) {
      line++;
      try {
        if (text.startsWith("scenario ")) {
          title = text.substring("scenario ".length()) + ": ";
          rehearsal = new PartialCheck(mission);
          nowMs = 0;
        } else if (!text.isEmpty() && !text.startsWith("#")) {
          step(new ArrayDeque<>(List.of(text.split("\\s+", -1))));
        }
      } catch (IllegalArgumentException e) {
        errors.add(new FileProblem(file.toString(), line, String.valueOf(e.getMessage())));
      }
    }
    if (errors.isEmpty() && met + unmet.size() == 0) {
      errors.add(
          new FileProblem(file.toString(), 0, "it has no 'expect' line, so it tests nothing"));
    }
    if (!errors.isEmpty()) {
      throw new InputException(errors);
    }
    return new Outcome(met, unmet);
  }

  private void step(Deque<String> words) {
    long timeMs = time(words);
    if (timeMs < nowMs) {
      throw new IllegalArgumentException("its time is before that of the line above");
    }
    nowMs = timeMs;
    String verb = take(words, "a verb");
    switch (verb) {
      case "expect" -> expect(words);
      case "jam" -> rehearsal.jam(index(words, "agent", agents), nowMs);
      case "up" -> rehearsal.restore(index(words, "agent", agents));
      case "blind" ->
          rehearsal.record(index(words, "agent", agents), Event.blind(nowMs, 0, 0, until(words)));
      case "position", "collect", "emit", "off", "do" ->
          rehearsal.record(index(words, "agent", agents), event(verb, words));
      default ->
          throw new IllegalArgumentException(
              Spelling.unknown(
                  "verb",
                  verb,
                  List.of(
                      "position", "collect", "emit", "do", "blind", "off", "jam", "up", "expect")));
    }
    if (!words.isEmpty()) {
      throw new IllegalArgumentException("'" + words.getFirst() + "' is one word too many");
    }
  }

  private Event event(String type, Deque<String> words) {
    double lat = degrees(take(words, "a latitude"));
    double lon = degrees(take(words, "a longitude"));
    Degrees.check(lat, lon);
    int latE7 = Degrees.toE7(lat);
    int lonE7 = Degrees.toE7(lon);
    ObjectNode fields = Json.MAPPER.createObjectNode();
    while (!words.isEmpty() && words.getLast().matches("\\w+=.+")) {
      String[] field = words.removeLast().split("=", 2);
      fields.put(field[0], field[1]);
    }
    Event event =
        switch (type) {
          case "collect" ->
              Event.collect(
                  nowMs,
                  latE7,
                  lonE7,
                  kinds.get(index(words, "kind", kinds)),
                  words.isEmpty() ? "" : words.removeFirst());
          case "emit" ->
              Event.emit(nowMs, latE7, lonE7, Values.integer(take(words, "an amount"), 0));
          case "do" ->
              new Event(0, nowMs, EventType.OTHER, latE7, lonE7, 0, ownAction(words), "", "");
          case "off" ->
              Event.off(nowMs, latE7, lonE7, words.isEmpty() ? Event.NO_UNTIL : until(words));
          default -> Event.position(nowMs, latE7, lonE7);
        };
    return new Event(
        0,
        nowMs,
        event.type(),
        latE7,
        lonE7,
        event.value(),
        event.label(),
        event.site(),
        fields.isEmpty() ? "" : fields.toString());
  }

  private String ownAction(Deque<String> words) {
    List<String> types = List.copyOf(new TreeSet<>(mission.ownActions()));
    return types.get(index(words, "type", types));
  }

  private void expect(Deque<String> words) {
    Answer expected = Json.constant(Answer.values(), take(words, "an answer"), "answer");
    List<String> rules =
        Stream.concat(mission.rules().stream().map(RuleSpec::name), Stream.of("limits")).toList();
    int rule = index(words, "rule", rules);
    boolean limits = rule == mission.rules().size();
    List<String> places =
        limits ? agents : mission.rules().get(rule).places().stream().map(PlaceSpec::name).toList();
    int place = index(words, "place", places);
    Answer actual = rehearsal.answer(limits ? Verdict.LIMITS : rule, place, time(words), nowMs);
    if (actual == expected) {
      met++;
    } else {
      unmet.add(
          new FileProblem(
              file.toString(),
              line,
              "%s%s at %s is %s, not %s"
                  .formatted(
                      title,
                      rules.get(rule),
                      places.get(place),
                      Json.word(actual),
                      Json.word(expected))));
    }
  }

  private long time(Deque<String> words) {
    return mission.startsMs() + Durations.parse(take(words, "a time"));
  }

  private long until(Deque<String> words) {
    long untilMs = time(words);
    if (untilMs < nowMs) {
      throw new IllegalArgumentException("it ends before it begins");
    }
    return untilMs;
  }

  private static double degrees(String word) {
    try {
      return Double.parseDouble(word);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("'" + word + "' is not a number of degrees", e);
    }
  }

  private static int index(Deque<String> words, String what, List<String> names) {
    String name = take(words, "the " + what);
    if (!names.contains(name)) {
      throw new IllegalArgumentException(Spelling.unknown(what, name, names));
    }
    return names.indexOf(name);
  }

  private static String take(Deque<String> words, String what) {
    if (words.isEmpty()) {
      throw new IllegalArgumentException("the line ends where " + what + " should be");
    }
    return words.removeFirst();
  }
}
