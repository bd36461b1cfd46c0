package jigsaw.operator.report;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StandDownChanges;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The report is of the rule "crowding" at the place "yard", and times are seconds from the start.
 */
class ReportPageTest {
  private static final String ONE = "Broken if more agents than the 1 allowed were inside at once";
  private static final String TWO = ONE.replace('1', '2');
  private static final List<Missing> LACKING =
      List.of(new Missing(0, 1, Missing.OPEN, 0, Missing.Cause.BLIND));

  private final List<JsonNode> audit = new ArrayList<>();
  private Mission mission =
      Field.mission(
              Field.agent("secret-agent", 0),
              Field.agent("far-agent", 90_000)
                  .withRangeLimit(new RangeLimit(Field.lat(0), Field.lon(90_000), 100)))
          .endingAt(Mission.NO_END)
          .withRules(
              List.of(
                  new RuleSpec(
                      "crowding",
                      "occupancy",
                      RuleSpec.Scope.REACH,
                      List.of(cell("yard"), cell("Acme plant")),
                      0,
                      List.of())));

  @Test
  void joinsLikeVerdictsAndCallsNoMarkedClearClear() {
    ReportPage page = new ReportPage(at(0), at(70));
    Stream.of(
            Verdict.clear(window(0), false),
            Verdict.clear(window(1), false),
            Verdict.clear(window(3), false),
            Verdict.clear(window(4), true),
            Verdict.questionedClear(window(5), LACKING),
            Verdict.unknown(window(6), Evidence.LOST, LACKING, false))
        .forEach(verdict -> page.add(mission, verdict));
    List<String> lines = bodyOf(page);

    assertThat(lines.subList(0, 6))
        .map(row -> row.split("<td>", -1)[5].replaceFirst(":.*", ""))
        .containsExactly("Clear", "Not shown", "Clear", "Contradicted", "In doubt", "Unknown");
    assertThat(lines)
        .contains("<tr><td>Clear<td>30s<td>42.9%")
        .noneMatch(line -> line.contains("secret"));
  }

  @Test
  void accountsForAllOfItsPeriodAcrossChangesOfTerms() {
    change(20, "Raise it", "yard", place -> place.withLimit(2));
    change(20, "Another client's", "Acme plant", place -> place.withLimit(5));
    List<RuleSpec> rules = StatedMission.latest(mission).rules();
    order("mission-apply", "Drop it", apply(40, List.of()));
    order("mission-apply", "Put it back", apply(50, rules));

    List<String> lines = clearPage(-7200, 60);

    assertThat(table(lines, "crowding<td>yard"))
        .containsExactly(
            "-7200 | 0 | Not in force: outside the mission |  | ",
            "0 | 20 | Clear |  | " + ONE,
            "20 | 40 | Clear |  | " + TWO,
            "40 | 50 | Not in force |  | ",
            "50 | 60 | Clear |  | " + TWO);
    assertThat(orders(lines))
        .containsExactly(
            "20 | ada | changed the terms: crowding at yard | Raise it",
            "40 | ada | took the rule out of force: crowding at yard | Drop it",
            "50 | ada | put the rule in force: crowding at yard | Put it back");
    assertThat(lines)
        .contains(
            "<tr><td>Not in force<td>10s<td>16.7%",
            "<tr><td>Not in force: outside the mission<td>2h<td>");
    assertThat(table(clearPage(40, 50), "crowding<td>yard"))
        .containsExactly("40 | 50 | Not in force |  | ");
  }

  @Test
  void aNewOutlineBeginsANewRow() {
    change(20, "Shrink it", "yard", _ -> new PlaceSpec("yard", Field.square(0, 0, 50), 1));

    List<String> lines = clearPage(-3725, 40);

    assertThat(table(lines, "crowding<td>yard"))
        .endsWith("0 | 20 | Clear |  | " + ONE, "20 | 40 | Clear |  | " + ONE);
    assertThat(orders(lines))
        .containsExactly("20 | ada | changed the outline: crowding at yard | Shrink it");
    assertThat(lines).contains("<tr><td>Not in force: outside the mission<td>1h2m5s<td>");
  }

  @Test
  void aPermitStandsOnlyBesideItsTimeAndNoReasonNamesWhatIsAnothers() {
    List<String> holders = List.of("secret-agent");
    List<Permit> permits =
        List.of(
            new Permit("job-1", holders, at(23), at(36)),
            new Permit("job-2", holders, at(900), at(990)));
    change(
        20,
        "job-1, job-2 for Secret-Agent at yard and ACME PLANT",
        "yard",
        place -> place.withPermits(permits));

    List<String> lines = clearPage(0, 50);

    assertThat(table(lines, "crowding<td>yard"))
        .containsExactly(
            "0 | 23 | Clear |  | " + ONE,
            "23 | 36 | Clear | job-1 | " + ONE,
            "36 | 50 | Clear |  | " + ONE);
    assertThat(orders(lines))
        .containsExactly(
            "20 | ada | changed the permits: crowding at yard | job-1, [withheld] for [withheld] at yard and [withheld]");
  }

  @Test
  void listsAStandDownThatLastsIntoThePeriodIfItsAgentCouldReachThePlace() {
    order("agent-stand-down", "Repairs", from(10).standDown(List.of(0)).orElseThrow());
    order("agent-stand-down", "Far away", from(10).standDown(List.of(1)).orElseThrow());
    order("agent-resume", "Mended", from(40).resume(List.of(0), _ -> null).orElseThrow());
    order("agent-lose", "Sank", Amendment.end(mission, "secret-agent", at(50), true));

    assertThat(orders(clearPage(20, 60)))
        .containsExactly(
            "10 | ada | stood down 1 agent | Repairs",
            "40 | ada | resumed 1 agent | Mended",
            "50 | ada | declared lost 1 agent | Sank");
  }

  @Test
  void findsTheAuthorOfAPlanAndOfAnOrderThatTheLogAbridges() {
    List<PlaceSpec> places =
        Stream.concat(
                IntStream.range(0, 50).mapToObj(number -> cell("cell-" + number)),
                Stream.of(cell("yard").withLimit(2)))
            .toList();
    Amendment planned = apply(20, List.of(mission.rules().getFirst().withPlaces(places)));
    log(
        "ada",
        "mission-apply",
        "Next week's cells",
        List.of("plan 1, from " + Times.format(at(20))));
    log(
        "the cluster",
        "plan",
        "its time has come",
        Stream.concat(Stream.of("plan 1 has come"), planned.changes().stream()).toList());
    mission = planned.mission();

    assertThat(orders(clearPage(0, 30)))
        .containsExactly("20 | ada | changed the terms: crowding at yard | Next week's cells");
    audit.clear();
    assertThat(orders(clearPage(0, 30)))
        .singleElement()
        .asString()
        .contains("changed the terms", "could not be read");
  }

  @Test
  void aVerdictThatALostRegionMayHaveShownGetsNoRow() {
    Verdict lost = Verdict.unknown(window(0), Evidence.LOST, List.of(), false).asUnavailable();

    assertThatThrownBy(() -> new ReportPage(at(0), at(10)).add(mission, lost))
        .hasMessageContaining("unavailable");
  }

  @Test
  void namesAndReasonsStayText() {
    change(10, "<script>", "yard", place -> place.withLimit(2));

    assertThat(new ReportPage(0, 1).head("<script>", "a & <b"))
        .noneMatch(line -> line.contains("<script"))
        .anyMatch(line -> line.contains("a &amp; &lt;b"));
    assertThat(clearPage(0, 20)).anyMatch(line -> line.endsWith("<td>&lt;script>"));
  }

  @Test
  void aCsvRowNamesEachBlockerOnce() {
    List<Missing> twice =
        List.of(
            new Missing(0, 1, 1, at(0), Missing.Cause.BLIND),
            new Missing(0, 1, 1, at(0), Missing.Cause.NO_FIX));
    Verdict unknown = Verdict.unknown(window(0), Evidence.LOST, twice, false);

    assertThat(
            ReportRows.csv(
                new VerdictJson(mission).toJson(unknown, null),
                ReportRows.COLUMNS,
                new Names(mission)))
        .contains(",secret-agent:1-1,");
  }

  /** A page on which the yard is Clear in each window in which its rule is in force. */
  private List<String> clearPage(int from, int to) {
    ReportPage page = new ReportPage(at(from), at(to));
    page.include("crowding", "yard");
    for (int second = Math.max(0, from); second < to; second += 10) {
      Verdict.Subject window =
          new Names(mission).subjectNamed("crowding", "yard", at(second), at(second + 10));
      if (mission
          .rules()
          .get(window.rule())
          .places()
          .get(window.place())
          .span()
          .holds(at(second))) {
        page.add(mission, Verdict.clear(window, false));
      }
    }
    return bodyOf(page);
  }

  private List<String> bodyOf(ReportPage page) {
    return page.body(List.of(mission), () -> List.of(mission), _ -> audit);
  }

  private static List<String> orders(List<String> lines) {
    return table(lines, "").stream()
        .filter(row -> row.matches("\\d+ \\| .*"))
        .map(row -> row.replace(" | 0 | ", " | "))
        .toList();
  }

  /** The rest of each row that begins with those cells. */
  private static List<String> table(List<String> lines, String first) {
    String start = "<tr><td>" + (first.isEmpty() ? "" : first + "<td>");
    return lines.stream()
        .filter(line -> line.startsWith(start))
        .map(line -> Stream.of(line.substring(start.length()).split("<td>", -1)))
        .map(cells -> String.join(" | ", cells.map(ReportPageTest::inSeconds).toList()))
        .toList();
  }

  private static String inSeconds(String cell) {
    return cell.matches("20.*Z") ? Long.toString((Times.parse(cell) - START_MS) / 1000) : cell;
  }

  private void change(int second, String reason, String name, UnaryOperator<PlaceSpec> edit) {
    RuleSpec rule = StatedMission.latest(mission).rules().getFirst();
    RuleSpec edited = rule.withEachPlace(one -> one.name().equals(name) ? edit.apply(one) : one);
    order("mission-apply", reason, apply(second, List.of(edited)));
  }

  private Amendment apply(int second, List<RuleSpec> rules) {
    return Amendment.apply(mission, StatedMission.latest(mission).withRules(rules), at(second));
  }

  private StandDownChanges from(int second) {
    return new StandDownChanges(mission, at(second), at(second));
  }

  private void order(String action, String reason, Amendment amendment) {
    mission = amendment.mission();
    log("ada", action, reason, amendment.changes());
  }

  private void log(String who, String action, String reason, List<String> changes) {
    ObjectNode entry = Json.MAPPER.createObjectNode().put("revision", audit.size() + 1);
    entry
        .put("at", Times.format(at(0)))
        .put("who", who)
        .put("action", action)
        .put("reason", reason);
    Outcome.abridged(changes).forEach(entry.putArray("changes")::add);
    audit.add(entry);
  }

  private static PlaceSpec cell(String name) {
    return new PlaceSpec(name, Field.square(0, 0, 100), 1);
  }

  private static long at(int second) {
    return START_MS + 1000L * second;
  }

  private static Verdict.Subject window(int number) {
    return new Verdict.Subject(0, 0, at(10 * number), at(10 * number + 10));
  }
}
