package jigsaw.operator.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.operator.region.Owners;
import jigsaw.operator.report.PlaceTimeline.Absence;
import jigsaw.operator.report.PlaceTimeline.RuleAndPlace;
import jigsaw.operator.report.PlaceTimeline.Stretch;
import jigsaw.operator.report.ReportOrders.Order;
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
          "permits",
          "terms",
          "orders");

  /** Those that signed for a robot which could reach the place. */
  private static final String GATEWAYS = "signed_by_gateways";

  private static final String LIMITS_TERMS =
      "Broken if the agent went beyond the limits in its row of the roster";

  private static final CsvMapper CSV =
      CsvMapper.builder().enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING).build();

  private final ClusterClient cluster;
  private final Mission mission;
  private final long fromMs;
  private final long toMs;
  private final long begunToMs;
  private final Roster roster;
  private final Owners owners;
  private final Map<RuleAndPlace, PlaceTimeline> timelines;
  private final Map<RuleAndPlace, List<ObjectNode>> records = new LinkedHashMap<>();

  public ReportRows(ClusterClient cluster, long fromMs, long toMs, long nowMs) {
    this.cluster = cluster;
    this.mission = cluster.mission();
    this.fromMs = fromMs;
    this.toMs = toMs;
    // The verdicts are read after this, so they reach at least the start of the present window.
    begunToMs = mission.startOf(mission.windowOf(nowMs));
    roster = new Roster(mission);
    owners = new Owners(mission);
    timelines = PlaceTimeline.allOf(List.of(mission));
  }

  /**
   * Fetches the verdicts of a rule and a place, of which either may be empty for all.
   *
   * @return false if some are unavailable
   */
  public boolean read(String rule, String place) {
    boolean limits = rule.equals(Names.LIMITS);
    Map<RuleAndPlace, List<ObjectNode>> byPlace = new LinkedHashMap<>();
    subjects(mission, rule, place).forEach(subject -> byPlace.put(subject, new ArrayList<>()));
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
              RuleAndPlace subject =
                  new RuleAndPlace(record.path("rule").asString(), record.path("place").asString());
              // A region's agent may have had a part at a place that its reader's mission lacks.
              List<ObjectNode> own =
                  limits
                      ? byPlace.get(subject)
                      : byPlace.computeIfAbsent(subject, _ -> new ArrayList<>());
              if (own != null) {
                own.add(record);
              }
            });
    List<String> regions = cluster.regionsInScope();
    if (!regions.isEmpty()) {
      byPlace
          .entrySet()
          .removeIf(one -> one.getValue().isEmpty() && !isOfAny(regions, one.getKey()));
    }
    records.putAll(byPlace);
    return whole;
  }

  /** A region's own place has a row even if it was never in force in the period. */
  private boolean isOfAny(List<String> regions, RuleAndPlace key) {
    return timelines.containsKey(key)
        && timelines.get(key).versions().stream()
            .map(version -> owners.of(version.ruleIndex(), version.placeIndex()))
            .anyMatch(its -> !Collections.disjoint(its, RosterRegion.named(regions)));
  }

  /** The rows of all that has been read. Call it once. */
  public List<ObjectNode> rows() {
    timelines.keySet().retainAll(records.keySet());
    ReportOrders orders =
        new ReportOrders(
            List.of(mission),
            timelines,
            mission.startOf(mission.windowOf(fromMs)),
            toMs,
            _ -> audit(),
            shown -> new WithheldNames(this::knownMissions, shown, false));
    List<ObjectNode> all = new ArrayList<>();
    records.forEach(
        (key, own) -> {
          List<ObjectNode> rows =
              rowsOf(key, own, timelines.getOrDefault(key, new PlaceTimeline(mission)));
          Stream.concat(orders.changing(key).stream(), orders.aboutAgentsAt(List.of(key)).stream())
              .sorted(Order.IN_TIME)
              .forEach(order -> addToItsRow(order, rows));
          for (String gateway : orders.gatewaysAt(List.of(key))) {
            rows.forEach(row -> row.withArrayProperty(GATEWAYS).add(gateway));
          }
          all.addAll(rows);
        });
    return all;
  }

  /** The client may know only the regions of the place that it was made for. */
  private List<Mission> knownMissions() {
    return List.of(mission, cluster.about("").mission());
  }

  /** The changes are listed without it. Only who ordered them, and why, is then missing. */
  private List<JsonNode> audit() {
    try {
      return cluster.auditWithinScope().stream().map(Json.MAPPER::readTree).toList();
    } catch (RefusedException | UnreachableException _) {
      return List.of();
    }
  }

  private List<ObjectNode> rowsOf(RuleAndPlace key, List<ObjectNode> own, PlaceTimeline timeline) {
    List<ObjectNode> rows = new ArrayList<>();
    long reachedMs = fromMs;
    for (ObjectNode record :
        own.stream().sorted(Comparator.comparingLong(one -> timeOf(one, "from"))).toList()) {
      addAbsences(key, timeline.stretches(reachedMs, timeOf(record, "from")), rows);
      for (Stretch stretch : timeline.stretches(timeOf(record, "from"), timeOf(record, "to"))) {
        ObjectNode row = over(stretch.fromMs(), stretch.toMs(), record.deepCopy());
        row.remove("permits");
        stretch.permits().forEach(permit -> row.withArrayProperty("permits").add(permit));
        rows.add(
            row.put("terms", key.rule().equals(Names.LIMITS) ? LIMITS_TERMS : stretch.terms()));
      }
      reachedMs = Math.max(reachedMs, timeOf(record, "to"));
    }
    addAbsences(key, timeline.stretches(reachedMs, toMs), rows);
    return rows;
  }

  private void addAbsences(RuleAndPlace key, List<Stretch> stretches, List<ObjectNode> rows) {
    for (Stretch stretch : stretches) {
      if (stretch.absence() != Absence.NOT_SHOWN) {
        addAbsence(key, stretch.fromMs(), stretch.toMs(), Json.word(stretch.absence()), rows);
        continue;
      }
      boolean limits = key.rule().equals(Names.LIMITS);
      long endMs =
          Math.clamp(
              limits ? leavesMs(key.place()) : Mission.NO_END, stretch.fromMs(), stretch.toMs());
      long begunMs = Math.clamp(begunToMs, stretch.fromMs(), endMs);
      addAbsence(key, stretch.fromMs(), begunMs, limits ? "not_in_force" : "not_shown", rows);
      addAbsence(key, begunMs, endMs, "not_begun", rows);
      addAbsence(key, endMs, stretch.toMs(), "not_in_force", rows);
    }
  }

  private static void addAbsence(
      RuleAndPlace key, long startMs, long endMs, String answer, List<ObjectNode> rows) {
    if (startMs < endMs) {
      ObjectNode row =
          Json.MAPPER.createObjectNode().put("rule", key.rule()).put("place", key.place());
      rows.add(over(startMs, endMs, row).put("answer", answer));
    }
  }

  /** A stand-down from before the period goes in the first row. */
  private static void addToItsRow(Order order, List<ObjectNode> rows) {
    ObjectNode row =
        rows.stream()
            .filter(one -> order.fromMs() < timeOf(one, "to"))
            .findFirst()
            .orElse(rows.getLast());
    ObjectNode entry = row.withArrayProperty("orders").addObject();
    entry.put("from", Times.format(order.fromMs())).put("what", order.what());
    if (!order.at().isEmpty()) {
      entry.put("at", order.at()).put("who", order.who()).put("reason", order.reason());
    }
  }

  private static ObjectNode over(long startMs, long endMs, ObjectNode row) {
    return row.put("from", Times.format(startMs)).put("to", Times.format(endMs));
  }

  private static long timeOf(JsonNode row, String field) {
    return Times.parse(row.path(field).asString());
  }

  public static TimeTotals totalsOf(List<ObjectNode> rows) {
    TimeTotals totals = new TimeTotals(Json.word(Absence.OUTSIDE_MISSION));
    for (ObjectNode row : rows) {
      String answer = row.path("answer").asString();
      boolean marked =
          answer.equals("clear")
              && (row.path("contradicted").asBoolean(false)
                  || !row.path("evidence").asString().equals("complete"));
      totals.add(
          marked ? "clear, but since marked" : answer, timeOf(row, "to") - timeOf(row, "from"));
    }
    return totals;
  }

  /** The last is there only if some row has a gateway. */
  public static List<String> columnsOf(List<ObjectNode> rows) {
    return rows.stream().anyMatch(row -> row.has(GATEWAYS))
        ? Stream.concat(COLUMNS.stream(), Stream.of(GATEWAYS)).toList()
        : COLUMNS;
  }

  /** A cell that a spreadsheet would take for a formula gets a leading apostrophe. */
  public static String csv(ObjectNode row, List<String> columns, Names names) {
    List<String> cells =
        columns.stream()
            .map(
                column ->
                    cell(column, row.path(column), names).replaceFirst("^[=+\\-@\t\r]", "'$0"))
            .toList();
    String line = CSV.writeValueAsString(cells);
    return line.substring(0, line.length() - 1);
  }

  private static String cell(String column, JsonNode value, Names names) {
    if (!value.isArray()) {
      return value.asString("");
    } else if (column.equals("orders")) {
      return value.valueStream().map(ReportRows::describeOrder).collect(Collectors.joining("; "));
    }
    // One range may be missing for several causes or times, which the cell does not tell apart.
    return value
        .valueStream()
        .map(item -> item.isString() ? item.asString() : describeRange(item, names))
        .distinct()
        .collect(Collectors.joining(" "));
  }

  private static String describeOrder(JsonNode order) {
    return "%s: %s%s"
        .formatted(
            order.path("from").asString(),
            order.path("what").asString(),
            order.has("who")
                ? " (by %s: %s)"
                    .formatted(order.path("who").asString(), order.path("reason").asString())
                : "");
  }

  private static String describeRange(JsonNode range, Names names) {
    return "%s:%s-%s"
        .formatted(
            logOf(range, names),
            range.path("first").asString(),
            range.hasNonNull("last") ? range.path("last").asString() : "");
  }

  private static String logOf(JsonNode range, Names names) {
    String agent = range.path("agent").asString();
    return range.has("log") || names.hasSeveralLogs(agent)
        ? agent + "/log" + range.path("log").asInt(1)
        : agent;
  }

  /** A name that was enrolled again has its last log's end. */
  private long leavesMs(String agent) {
    return mission.service(roster.agentNamed(agent)).leavesMs();
  }

  private static List<RuleAndPlace> subjects(Mission mission, String rule, String place) {
    Map<String, List<String>> places = new LinkedHashMap<>();
    for (RuleSpec spec : mission.rules()) {
      spec.places()
          .forEach(
              one -> places.computeIfAbsent(spec.name(), _ -> new ArrayList<>()).add(one.name()));
    }
    if (rule.equals(Names.LIMITS)) {
      places.put(rule, mission.agents().stream().map(AgentSpec::name).toList());
    }
    if (!rule.isEmpty() && !places.containsKey(Spelling.spelling(places.keySet(), rule))) {
      throw new RefusedException(Spelling.unknown("rule", rule, places.keySet()));
    }
    places.keySet().removeIf(name -> !rule.isEmpty() && !Unicode.same(name, rule));
    List<RuleAndPlace> subjects = new ArrayList<>();
    places.forEach(
        (name, all) ->
            all.stream()
                .filter(one -> place.isEmpty() || Unicode.same(one, place))
                .forEach(one -> subjects.add(new RuleAndPlace(name, one))));
    if (subjects.isEmpty()) {
      throw new RefusedException(
          Spelling.unknown(
              "place", place, places.values().stream().flatMap(List::stream).toList()));
    }
    return subjects;
  }
}
