package jigsaw.operator.alert;

import static jigsaw.operator.ScriptedShift.CELLS;
import static jigsaw.operator.ScriptedShift.MISSION;
import static jigsaw.operator.ScriptedShift.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.Remedy;
import jigsaw.operator.incident.ToDo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Pages about what is only at risk: few, prompt enough, and with what to do. */
class RiskPagesTest {
  private static final long MINUTE_MS = 60_000;

  private final ScriptedPager pager = new ScriptedPager();
  private final ScriptedShift shift = pager.shift;

  @Test
  void aRegionsIncidentsShareOnePageWhichRanksWhatToDo() {
    pager.add(_ -> {});
    long now = window() - 6;
    shift.hear(lacking(CELLS, now - 1, now, 0, Missing.Cause.SILENT));
    shift.hear(lacking(SITES, now - 6, now, 2, Missing.Cause.BLIND));
    pass(2);

    JsonNode page = pager.messages.getFirst();
    assertThat(pager.messages).hasSize(1);
    assertThat(page.path("kind").asString()).isEqualTo("blocked");
    assertThat(page.path("covers")).hasSize(2);
    assertThat(page.path("latest").asString().split(","))
        .containsExactlyInAnyOrderElementsOf(
            shift.incidents().stream().map(one -> shift.notes().latest(one).text()).toList());
    assertThat(page.path("to_do").findValuesAsString("verdicts")).containsExactly("7", "2");
    assertThat(page.path("to_do").valueStream().map(one -> one.at("/commands/0").asString()))
        .containsExactly("jigsaw agent import a2 FILE", "jigsaw agent show a0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"webhook", "alertmanager"})
  void aPageEndsWithItsLastIncidentWhicheverNodeSends(String format) {
    pager.add(route -> route.put("format", format));
    long first = window() - 6;
    shift.hear(lacking(CELLS, first, first, 0, Missing.Cause.SILENT));
    shift.hear(lacking(SITES, first - 1, first, 2, Missing.Cause.BLIND));
    pass(2);
    pager.deliveries = pager.copyInto(new Deliveries());
    shift.hear(clear(CELLS, first, first), clear(SITES, first, first));
    pass(2);
    assertThat(pager.active).hasSize(1);

    shift.hear(clear(SITES, first - 1, first - 1));
    pass(1);
    assertThat(pager.active).isEmpty();
    assertThat(pager.states()).last().isEqualTo("resolved");
    assertThat(pager.messages.stream().map(one -> one.path("id")).distinct()).hasSize(1);
  }

  @Test
  void aLongSilenceUpdatesItsPageOnceWithTheOrderToGive() {
    pager.add(_ -> {});
    shift.hear(lacking(CELLS, window(), window(), 0, Missing.Cause.SILENT));
    pass(90);

    assertThat(pager.messages.stream().map(one -> one.at("/to_do/0/commands/0").asString()))
        .containsExactly("jigsaw agent show a0", "jigsaw agent lose --from now a0");
    assertThat(pager.messages).allMatch(one -> one.path("id").asString().equals(shift.only().id()));
  }

  @Test
  void nobodyIsToldToFetchTheRecordOfAGatewaysRobot() {
    shift.mission =
        shift.mission.withAgents(
            shift.mission.agents().stream().map(row -> row.withGateway("dock")).toList());
    shift.hear(lacking(SITES, window(), window(), 1, Missing.Cause.BLIND));
    pass(1);

    assertThat(shift.only().place()).isEqualTo("gateway:dock");
    assertThat(shift.toDo()).isEmpty();
  }

  @Test
  void aLossThatWasLiftedPagesAgainWhenItReturns() {
    pager.add(_ -> {});
    long first = window();
    shift.hear(lacking(SITES, first, first, 0, Missing.Cause.BLIND));
    pass(2);
    shift.hear(clear(SITES, first, first));
    assertThat(shift.toDo()).isEmpty();
    shift.hear(lacking(SITES, first + 1, first + 1, 1, Missing.Cause.BLIND));
    pass(1);

    assertThat(pager.states()).containsExactly("firing", "resolved", "firing");
    assertThat(shift.toDo()).map(ToDo::remedy).containsExactly(Remedy.FETCH_RECORD);
    assertThat(shift.toDo().getFirst().agents()).containsExactly("a1");
  }

  @Test
  void breachesMarkedClearsAndOtherRegionsDoNotWaitForASpentAllowance() {
    pager.add(_ -> {});
    shift.hear(lacking(CELLS, window(), window(), 0, Missing.Cause.SILENT));
    pass(2);
    shift.hear(lacking(SITES, window(), window(), 2, Missing.Cause.BLIND));
    pass(2);
    long third = window();
    shift.hear(lacking(SITES, third, third, 0, Missing.Cause.BLIND));
    pass(2);
    assertThat(pager.pages()).isEqualTo(2);

    Verdict doubt = lacking(SITES, third + 1, third + 1, 0, Missing.Cause.BLIND);
    shift.hear(Verdict.questionedClear(doubt.subject(), doubt.missing()));
    shift.hear(ScriptedShift.crowded(1, window()));
    shift.hear(lacking(SITES, third + 2, window(), 3, Missing.Cause.SILENT));
    pager.round();
    assertThat(pager.messages.stream().skip(2).map(one -> one.path("kind").asString()))
        .containsExactly("lost", "breach", "blocked");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noHourHasOverSixPagesAndNoRiskIsUntoldForFifteenMinutes(int seed) {
    Random random = new Random(seed);
    pager.add(_ -> {});
    List<Long> pagedMs = new ArrayList<>();
    Set<JsonNode> pages = new HashSet<>();
    Map<String, Integer> timesTold = new HashMap<>();
    long openFrom = window();
    for (int minute = 0; minute < 300; minute++) {
      if (random.nextInt(seed * seed) == 0) {
        shift.hear(clear(CELLS, openFrom, window()));
        openFrom = window() + 1;
        Missing.Cause cause = random.nextBoolean() ? Missing.Cause.SILENT : Missing.Cause.REPLAYING;
        shift.hear(lacking(CELLS, openFrom, openFrom, random.nextInt(3), cause));
      }
      if (random.nextInt(6) == 0) {
        Missing.Cause cause = random.nextBoolean() ? Missing.Cause.BLIND : Missing.Cause.NO_FIX;
        shift.hear(lacking(SITES, window(), window(), random.nextInt(3), cause));
      }
      if (random.nextInt(40) == 0) {
        pager.deliveries = pager.copyInto(new Deliveries());
      }
      pager.messages.clear();
      pass(1 + random.nextInt(2));
      for (JsonNode message : pager.messages) {
        if (pages.add(message.path("id"))) {
          pagedMs.add(shift.nowMs);
          message.path("covers").forEach(id -> timesTold.merge(id.asString(), 1, Integer::sum));
        }
      }
      assertThat(pagedMs.stream().filter(atMs -> atMs >= shift.nowMs - 60 * MINUTE_MS))
          .hasSizeLessThanOrEqualTo(6);
      assertThat(shift.incidents())
          .filteredOn(one -> one.resolvedMs() == 0 && one.foundMs() < shift.nowMs - 15 * MINUTE_MS)
          .map(Incident::id)
          .allMatch(timesTold::containsKey);
    }
    assertThat(timesTold).hasSizeGreaterThan(15);
    assertThat(timesTold.values()).containsOnly(1);
  }

  private void pass(int minutes) {
    for (int half = 0; half < 2 * minutes; half++) {
      shift.nowMs += MINUTE_MS / 2;
      pager.round();
    }
  }

  /** The latest that has ended. */
  private long window() {
    return shift.nowMs / MISSION.windowMs() - 1;
  }

  private static Verdict.Subject windows(int rule, long first, long last) {
    return new Verdict.Subject(rule, 0, MISSION.startOf(first), MISSION.endOf(last));
  }

  private static Verdict clear(int rule, long first, long last) {
    return Verdict.clear(windows(rule, first, last), false);
  }

  private static Verdict lacking(int rule, long first, long last, int agent, Missing.Cause cause) {
    boolean lost = cause == Missing.Cause.BLIND || cause == Missing.Cause.NO_FIX;
    return Verdict.unknown(
        windows(rule, first, last),
        lost ? Evidence.LOST : Evidence.INCOMPLETE,
        List.of(new Missing(agent, 1, 1, MISSION.startOf(first), cause)),
        true);
  }
}
