package jigsaw.operator.explain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** A report: for each place, rows that cover the whole period with no hole. */
public final class ReportRows {
  public static final List<String> COLUMNS =
      List.of(
          "rule",
          "place",
          "from",
          "to",
          "answer",
          "evidence",
          "at_risk",
          "contradicted",
          "events",
          "missing",
          "permits");

  private static final CsvMapper CSV =
      CsvMapper.builder().enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING).build();

  private ReportRows() {}

  /**
   * Gives the rows. Time outside the mission's windows has the answer {@code outside_mission}, and
   * windows that have not begun {@code not_begun}.
   *
   * @return false if some are unavailable
   */
  public static boolean of(
      ClusterClient cluster,
      String rule,
      String place,
      long fromMs,
      long toMs,
      Consumer<ObjectNode> rows) {
    Mission mission = cluster.mission();
    boolean limits = rule.equals(Names.LIMITS);
    Map<List<String>, List<ObjectNode>> byPlace = new LinkedHashMap<>();
    subjects(mission, rule, place).forEach(subject -> byPlace.put(subject, new ArrayList<>()));
    Map<List<String>, Long> inForceUntilMs = inForceUntilMs(mission);
    String from = Long.toString(fromMs);
    String to = Long.toString(toMs);
    // Only the roll-up by agent has the windows in which limits were kept.
    boolean whole =
        cluster.verdicts(
            limits
                ? new VerdictQuery("", "", from, to, "agent")
                : new VerdictQuery(rule, place, from, to, ""),
            line -> {
              ObjectNode record = (ObjectNode) Json.MAPPER.readTree(line);
              if (limits) {
                record.set("place", record.remove("agent"));
              }
              List<String> subject =
                  List.of(record.path("rule").asString(), record.path("place").asString());
              // A region's agent may have had a part at a place that its reader's mission lacks.
              List<ObjectNode> records =
                  limits
                      ? byPlace.get(subject)
                      : byPlace.computeIfAbsent(subject, _ -> new ArrayList<>());
              if (records != null) {
                records.add(record);
              }
            });
    if (!cluster.regionsInScope().isEmpty()) {
      byPlace.values().removeIf(List::isEmpty);
    }
    byPlace.forEach(
        (subject, records) -> {
          long coveredMs = fromMs;
          for (ObjectNode record : records) {
            fill(
                mission,
                subject,
                coveredMs,
                Times.parse(record.path("from").asString()),
                "not_in_force",
                rows);
            rows.accept(record);
            coveredMs = Times.parse(record.path("to").asString());
          }
          long endedMs =
              Math.max(coveredMs, Math.min(toMs, inForceUntilMs.getOrDefault(subject, toMs)));
          fill(mission, subject, coveredMs, endedMs, "not_begun", rows);
          fill(mission, subject, endedMs, toMs, "not_in_force", rows);
        });
    return whole;
  }

  public static String csvHeader() {
    return String.join(",", COLUMNS);
  }

  /** A cell that a spreadsheet would take for a formula gets a leading apostrophe. */
  public static String csv(ObjectNode row, Names names) {
    List<String> cells =
        COLUMNS.stream()
            .map(column -> cell(row.path(column), names).replaceFirst("^[=+\\-@\t\r]", "'$0"))
            .toList();
    String line = CSV.writeValueAsString(cells);
    return line.substring(0, line.length() - 1);
  }

  private static String cell(JsonNode value, Names names) {
    return value.isArray()
        ? value
            .valueStream()
            .map(
                range ->
                    range.isString()
                        ? range.asString()
                        : logOf(range, names)
                            + ":"
                            + range.path("first").asString()
                            + "-"
                            + (range.hasNonNull("last") ? range.path("last").asString() : ""))
            .collect(Collectors.joining(" "))
        : value.asString("");
  }

  private static String logOf(JsonNode range, Names names) {
    String agent = range.path("agent").asString();
    return range.has("log") || names.hasSeveralLogs(agent)
        ? agent + "/log" + range.path("log").asInt(1)
        : agent;
  }

  /** By rule and place. A name that was used again has its last bearer's end. */
  private static Map<List<String>, Long> inForceUntilMs(Mission mission) {
    Map<List<String>, Long> untilMs = new LinkedHashMap<>();
    for (RuleSpec rule : mission.rules()) {
      rule.places()
          .forEach(place -> untilMs.put(List.of(rule.name(), place.name()), place.span().toMs()));
    }
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      untilMs.put(
          List.of(Names.LIMITS, mission.agents().get(agent).name()),
          mission.service(agent).leavesMs());
    }
    return untilMs;
  }

  private static List<List<String>> subjects(Mission mission, String rule, String place) {
    Map<String, List<String>> places = new LinkedHashMap<>();
    for (RuleSpec spec : mission.rules()) {
      spec.places()
          .forEach(
              one -> places.computeIfAbsent(spec.name(), _ -> new ArrayList<>()).add(one.name()));
    }
    if (rule.equals(Names.LIMITS)) {
      places.put(rule, mission.agents().stream().map(AgentSpec::name).toList());
    }
    if (!rule.isEmpty() && !places.containsKey(Names.spelling(places.keySet(), rule))) {
      throw new RefusedException(Spelling.unknown("rule", rule, places.keySet()));
    }
    places.keySet().removeIf(name -> !rule.isEmpty() && !Unicode.same(name, rule));
    List<List<String>> subjects = new ArrayList<>();
    places.forEach(
        (name, all) ->
            all.stream()
                .filter(one -> place.isEmpty() || Unicode.same(one, place))
                .forEach(one -> subjects.add(List.of(name, one))));
    if (subjects.isEmpty()) {
      throw new RefusedException(
          Spelling.unknown(
              "place", place, places.values().stream().flatMap(List::stream).toList()));
    }
    return subjects;
  }

  private static void fill(
      Mission mission,
      List<String> subject,
      long fromMs,
      long toMs,
      String answerInside,
      Consumer<ObjectNode> rows) {
    if (fromMs >= toMs) {
      return;
    }
    long[] edges = {
      fromMs,
      Math.clamp(mission.startOf(mission.firstWindow()), fromMs, toMs),
      Math.clamp(mission.endOf(mission.lastWindow()), fromMs, toMs),
      toMs
    };
    for (int part = 0; part < 3; part++) {
      if (edges[part] < edges[part + 1]) {
        ObjectNode row =
            Json.MAPPER
                .createObjectNode()
                .put("rule", subject.getFirst())
                .put("place", subject.getLast());
        row.put("from", Times.format(edges[part])).put("to", Times.format(edges[part + 1]));
        rows.accept(row.put("answer", part == 1 ? answerInside : "outside_mission"));
      }
    }
  }
}
