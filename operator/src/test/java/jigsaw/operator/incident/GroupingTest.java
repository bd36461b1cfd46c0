package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

/** What counts as one incident, whom it names, and when it is news again. */
class GroupingTest {
  private final ScriptedShift shift = new ScriptedShift();

  @Test
  void aFlickeringBreachIsOneIncidentUntilItStaysAway() {
    for (long window = 0; window < 60; window++) {
      shift.hear(window % 4 == 0 ? crowded(0, window) : clear(window));
    }
    assertThat(shift.only().resolvedMs()).isZero();
    assertThat(shift.notes().episode(shift.only())).as("one for each return").isEqualTo(15);

    LongStream.range(60, 70).forEach(window -> shift.hear(clear(window)));
    assertThat(shift.only().resolvedMs()).isPositive();
    shift.hear(crowded(0, 70));
    assertThat(shift.incidents()).hasSize(2);
  }

  @Test
  void theOrderOfAnAgentsWindowsChangesNothing() {
    for (int seed = 0; seed < 20; seed++) {
      ScriptedShift own = new ScriptedShift();
      List<Verdict> records =
          new ArrayList<>(LongStream.range(0, 80).mapToObj(GroupingTest::speeding).toList());
      Collections.shuffle(records, new Random(seed));
      records.forEach(own::hear);
      assertThat(own.only())
          .extracting(Incident::fromMs, Incident::toMs)
          .containsExactly(0L, 800_000L);
    }
  }

  @Test
  void aViolationFoundAfterLaterClearsJoinsItsNeighbours() {
    shift.hear(crowded(0, 0), clear(1), clear(19), crowded(0, 20), clear(21), clear(90));
    assertThat(shift.incidents()).hasSize(2);
    String first = shift.incidents().getLast().id();

    shift.hear(crowded(0, 10));
    assertThat(shift.only())
        .extracting(Incident::id, Incident::toMs, one -> one.resolvedMs() > 0)
        .containsExactly(first, 210_000L, true);
  }

  @Test
  void anUnknownWaitsOnlyForThoseWhoCanStillDeliver() {
    List<Missing> missing =
        List.of(
            new Missing(0, 5, 5, 0, Missing.Cause.BLIND),
            new Missing(3, 1, Missing.OPEN, 0, Missing.Cause.SILENT));
    shift.hear(
        Verdict.unknown(
            ScriptedShift.window(ScriptedShift.SITES, 0, 9), Evidence.INCOMPLETE, missing, true));

    assertThat(shift.only().summary()).endsWith("wait for agents of squad-1 (a3)");
  }

  @Test
  void aSquadThatHasDeliveredIsNoLongerWaitedFor() {
    shift.hear(silent(9, 0, 3), silent(10, 3));

    assertThat(shift.incidents().stream().filter(shift.notes()::isOpen))
        .extracting(Incident::place)
        .containsExactly("squad-1");
  }

  @Test
  void nothingWaitsForWindowsThatAChangeHasTakenFromThePlace() {
    for (boolean knownFirst : List.of(false, true)) {
      ScriptedShift own = new ScriptedShift();
      List<RuleSpec> rules = new ArrayList<>(own.mission.rules());
      RuleSpec sites = rules.get(ScriptedShift.SITES);
      Span cut = new Span(0, 0, own.mission.startOf(10));
      rules.set(
          ScriptedShift.SITES,
          sites.withPlaces(sites.places().stream().map(place -> place.during(cut)).toList()));
      Mission changed = own.mission.withRules(rules);
      own.mission = knownFirst ? changed : own.mission;
      own.hear(silent(9, 3), silent(10, 3), silent(11, 3));
      own.mission = changed;
      own.hear(clear(9));
      assertThat(own.notes().isOpen(own.only())).as("window 9 still waits").isTrue();

      own.hear(Verdict.clear(ScriptedShift.window(ScriptedShift.SITES, 0, 9), false));
      assertThat(own.notes().isOpen(own.only())).isFalse();
    }
  }

  @Test
  void aWaitBeyondAnEarlierEndOfTheMissionEndsWithNoFurtherRecord() {
    shift.hear(silent(10, 3));
    shift.book().tidy(shift.mission.endingAt(shift.mission.startOf(10)), _ -> true, shift.nowMs);

    assertThat(shift.notes().isOpen(shift.only())).isFalse();
  }

  @Test
  void aClearThatIsPutInQuestionIsAnIncident() {
    List<Missing> missing = List.of(new Missing(2, 1, 9, 0, Missing.Cause.EXPIRED));
    shift.hear(
        clear(1),
        Verdict.questionedClear(ScriptedShift.window(ScriptedShift.CELLS, 0, 1), missing));

    assertThat(shift.only().summary()).endsWith("squad-1 lost evidence (a2)");
  }

  @Test
  void lostEvidenceSaysUntilWhenItsDoubtLasts() {
    for (long untilMs : List.of(3_600_000L, 7_200_000L)) {
      List<Missing> blind = List.of(new Missing(0, 5, 5, 0, Missing.Cause.BLIND, untilMs));
      shift.hear(
          Verdict.unknown(
              ScriptedShift.window(ScriptedShift.SITES, 0, 1), Evidence.LOST, blind, true));
    }

    assertThat(shift.only().toJson().findValuesAsString("until"))
        .containsExactly("1970-01-01T02:00:00Z");
  }

  @Test
  void everyNoteStands() {
    shift.hear(crowded(0, 1));
    shift.acknowledge(shift.only().id(), "day");
    shift.acknowledge(shift.only().id(), "night");

    assertThat(shift.notes().describe(shift.only()).path("notes").findValuesAsString("who"))
        .containsExactly("day", "night");
  }

  @Test
  void anAcknowledgementDoesNotCoverAnotherAgentsLoss() {
    shift.hear(blind(1, 0));
    shift.acknowledge(shift.only().id(), "day");
    shift.hear(blind(2, 0));
    assertThat(shift.notes().isOpen(shift.only())).isFalse();

    shift.hear(blind(3, 1));
    assertThat(shift.notes().isOpen(shift.only())).isTrue();
    assertThat(shift.only().grounds().agents()).containsExactly("a0", "a1");
  }

  @Test
  void noOpenIncidentIsForgotten() {
    IncidentBook book = new IncidentBook();
    Names names = new Names(ScriptedShift.MISSION);
    LongStream.range(0, 10_050)
        .forEach(i -> book.accept(ScriptedShift.MISSION, names, 0, speeding(i * 100), i));

    book.tidy(ScriptedShift.MISSION, _ -> true, 0);
    assertThat(book.incidents(0)).hasSize(10_050);
    book.tidy(ScriptedShift.MISSION, one -> one.fromMs() == 0, 0);
    assertThat(book.incidents(0)).hasSize(10_001).anyMatch(one -> one.fromMs() == 0);
  }

  private static Verdict speeding(long window) {
    return Verdict.limits(
        0, window * 10_000, window * 10_000 + 10_000, Limit.SPEED, List.of(), List.of());
  }

  private static Verdict blind(long window, int agent) {
    List<Missing> missing = List.of(new Missing(agent, 5, 5, 0, Missing.Cause.BLIND));
    return Verdict.unknown(
        ScriptedShift.window(ScriptedShift.SITES, 0, window), Evidence.LOST, missing, true);
  }

  private static Verdict silent(long window, int... agents) {
    List<Missing> missing =
        IntStream.of(agents)
            .mapToObj(agent -> new Missing(agent, 1, Missing.OPEN, 0, Missing.Cause.SILENT))
            .toList();
    return Verdict.unknown(
        ScriptedShift.window(ScriptedShift.SITES, 0, window), Evidence.INCOMPLETE, missing, true);
  }
}
