package jigsaw.judge.engine;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Stream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Judge;
import jigsaw.judge.LinkHistory;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Logs that look harmless, or worse than they were. The place is a square 10 m wide, from 0 m east.
 * Each window shows as C, V, ? for too close, or - for no fix.
 */
class ToleranceTest {
  private static final List<String> KINDS = List.of("a", "b");

  private final List<Map.Entry<Integer, Event>> lines = new ArrayList<>();
  private List<Verdict> records = List.of();
  private long lengthMs = 30_000;
  private int agents;

  @Test
  void aPlaceThatIsCrossedBetweenFixesIsUnknown() {
    fly(1000, ms -> 20.0 * (double) (ms - 15_000) / 1000 - 5);

    assertThat(judge("occupancy", 0, Tolerance.NONE)).isEqualTo("CCC");
    assertThat(judge("occupancy", 0, new Tolerance(0, 0, 3000))).isEqualTo("C?C");
    assertThat(records.get(1).missing())
        .containsExactly(new Missing(0, 16, 17, START_MS + 15_248, Missing.Cause.TOO_CLOSE));
    assertThat(judge("occupancy", 0, Tolerance.DEFAULT)).isEqualTo("C?C");
    assertThat(judge("occupancy", 1, Tolerance.DEFAULT)).isEqualTo("CCC");
  }

  @Test
  void aCrossingAtAWindowsEndDoesNotWaitForTheNextFix() {
    fly(1000, ms -> 20.0 * (double) (ms - 9000) / 1000 - 5);

    assertThat(judge("occupancy", 0, new Tolerance(0, 0, 3000))).isEqualTo("?CC");
  }

  @Test
  void aCrowdThatAFastClockHidesIsUnknown() {
    fly(100, ms -> ms < 15_000 ? 5 : 10 + 20.0 * (double) (ms - 15_000) / 1000);
    // It came 1 s before the other left, and its clock says 0.5 s after.
    fly(100, ms -> Math.min(5, 20.0 * (double) (ms - 15_600) / 1000));

    assertThat(judge("occupancy", 1, Tolerance.NONE)).isEqualTo("CCC");
    assertThat(judge("occupancy", 1, new Tolerance(1500, 0, 3000))).isEqualTo("C?C");
    assertThat(records.get(1).missing()).extracting(Missing::agent).containsExactly(0, 1);
  }

  @Test
  void aRobotAtTheEdgeOfAFullCellIsNeverClear() {
    lengthMs = 600_000;
    fly(1000, _ -> 5);
    Random noise = new Random(1);
    fly(1000, _ -> 14 + 2 * noise.nextGaussian());

    assertThat(judge("occupancy", 1, Tolerance.NONE)).contains("VC");
    String shown = judge("occupancy", 1, Tolerance.NONE);
    assertThat(judge("occupancy", 1, Tolerance.DEFAULT)).isEqualTo(shown.replace('C', '?'));
  }

  @Test
  void aSilenceIsALostFixUnlessTheAgentIsOff() {
    fly(1000, _ -> 100);
    lines.removeIf(line -> (line.getValue().timeMs() - START_MS) / 7000 == 2);

    assertThat(judge("occupancy", 0, Tolerance.DEFAULT)).isEqualTo("C-C");
    assertThat(judge("occupancy", 0, new Tolerance(250, 5, 8000))).isEqualTo("C?C");
    assertThat(judge("occupancy", 1, Tolerance.DEFAULT)).isEqualTo("CCC");
    add(0, Event.off(START_MS + 13_500, Field.lat(5), Field.lon(100), Event.NO_UNTIL));
    assertThat(judge("occupancy", 0, Tolerance.DEFAULT)).isEqualTo("CCC");
  }

  @Test
  void emissionsJustOutsideTheZoneOrTheLookbackAreTooClose() {
    agents = 2;
    add(0, Event.emit(START_MS + 1900, Field.lat(5), Field.lon(5), 60));
    add(1, Event.emit(START_MS + 11_100, Field.lat(5), Field.lon(5), 60));
    add(0, Event.emit(START_MS + 25_000, Field.lat(5), Field.lon(12), 100));

    assertThat(judge("budget", 100, Tolerance.NONE)).isEqualTo("CCC");
    assertThat(judge("budget", 100, new Tolerance(0, 5, 3000))).isEqualTo("CC?");
    assertThat(judge("budget", 100, new Tolerance(250, 1, 3000))).isEqualTo("C?C");
    assertThat(records.get(1).missing()).extracting(Missing::agent).containsExactly(0, 1);
  }

  @Test
  void collectsJustBeyondTheRangeOrTheLookbackAreTooClose() {
    agents = 2;
    add(0, Event.collect(START_MS + 1000, Field.lat(5), Field.lon(5), "a", ""));
    add(1, Event.collect(START_MS + 11_400, Field.lat(5), Field.lon(5), "b", ""));
    add(0, Event.collect(START_MS + 21_000, Field.lat(5), Field.lon(63), "a", ""));

    assertThat(judge("collection", 0, Tolerance.NONE)).isEqualTo("CCC");
    assertThat(judge("collection", 0, new Tolerance(0, 5, 3000))).isEqualTo("CC?");
    assertThat(judge("collection", 0, new Tolerance(250, 1, 3000))).isEqualTo("C?C");
    assertThat(judge("collection", 0, new Tolerance(150, 1, 3000))).isEqualTo("CCC");
  }

  @Test
  void theJudgeFindsAClearThatIgnoresTheTolerance() {
    fly(1000, ms -> 20.0 * (double) (ms - 15_000) / 1000 - 5);
    judge("occupancy", 0, Tolerance.NONE);
    Trace trace = new Trace(mission("occupancy", 0, Tolerance.DEFAULT));
    lines.forEach(line -> trace.add(line.getKey(), line.getValue()));
    Arrivals atOnce = new LinkHistory(agents).earliest();
    List<Run.Seen> feed =
        records.stream().map(r -> new Run.Seen((double) Mission.NO_END, r)).toList();
    Run run = new Run(atOnce, atOnce, Arrivals.NEVER, 0, List.of(feed), List.of(), records);

    assertThat(Judge.judgeVerdicts(new Oracle(trace), run).findings().toString())
        .startsWith("DOUBTFUL_CLEAR");
  }

  /** A default method that is not passed on would change verdicts in silence. */
  @Test
  void aTolerantStatePassesOnEveryMethod() {
    assertThat(Stream.of(TolerantState.class.getDeclaredMethods()).map(Method::getName))
        .containsAll(Stream.of(PlaceState.class.getMethods()).map(Method::getName).toList());
  }

  /** The two break the budget if they lie in the same ten whole seconds. */
  @ParameterizedTest
  @CsvSource({
    "1900, 11100, C?C",
    "1500, 11100, C?C",
    "1900, 11500, C?C",
    "1500, 11500, CCC",
    "900, 11100, C?C",
    "700, 11100, CCC",
    "900, 11300, CCC",
    "500, 10100, C?C",
    "500, 600, VCC",
    "800, 900, V?C"
  })
  void aLargeEmissionMovesByNoMoreThanTheClockError(long firstMs, long secondMs, String windows) {
    agents = 2;
    add(0, Event.emit(START_MS + firstMs, Field.lat(5), Field.lon(5), 60));
    add(1, Event.emit(START_MS + secondMs, Field.lat(5), Field.lon(5), 60));

    assertThat(judge("budget", 100, new Tolerance(250, 1, 3000))).isEqualTo(windows);
  }

  @Test
  void aNearMissSaysWhenItLeavesTheLookback() {
    fly(1000, _ -> 12);
    add(0, Event.emit(START_MS + 5000, Field.lat(5), Field.lon(12), 100));
    fly(1000, _ -> 62);
    for (String kind : KINDS) {
      add(1, Event.collect(START_MS + 5000, Field.lat(5), Field.lon(62), kind, ""));
    }

    for (String type : List.of("budget", "collection")) {
      assertThat(judge(type, 100, Tolerance.DEFAULT)).isEqualTo("??C");
      assertThat(records.getFirst().missing())
          .extracting(Missing::untilMs)
          .containsExactly(START_MS + 20_000);
    }
  }

  private void fly(long everyMs, LongToDoubleFunction eastM) {
    for (long ms = 0; ms < lengthMs; ms += everyMs) {
      add(agents, Event.position(START_MS + ms, Field.lat(5), Field.lon(eastM.applyAsDouble(ms))));
    }
    agents++;
  }

  private void add(int agent, Event event) {
    lines.add(Map.entry(agent, event));
  }

  private Mission mission(String type, long limit, Tolerance tolerance) {
    List<AgentSpec> roster = new ArrayList<>();
    for (int agent = 0; agent < agents; agent++) {
      roster.add(new AgentSpec("a" + agent, "s", "r", null, 20, KINDS, 50, 1000, -1, ""));
    }
    RuleSpec rule =
        new RuleSpec(
            "rule",
            type,
            RuleSpec.Scope.REACH,
            List.of(new PlaceSpec("place", Field.square(0, 0, 10), limit)),
            type.equals("occupancy") ? 0 : 10_000,
            type.equals("collection") ? KINDS : List.of());
    return new Mission(
            "m", 1, START_MS, START_MS + lengthMs, 10_000, 30, roster, List.of(), List.of(rule))
        .withTolerance(tolerance);
  }

  private String judge(String type, long limit, Tolerance tolerance) {
    records = new ArrayList<>();
    Checker checker = new Checker(mission(type, limit, tolerance), records::add);
    lines.sort(Comparator.comparingLong(line -> line.getValue().timeMs()));
    lines.forEach(line -> checker.accept(line.getKey(), line.getValue()));
    checker.finish();
    StringBuilder windows = new StringBuilder();
    records.forEach(
        run -> windows.repeat(letterOf(run), (int) (run.toMs() - run.fromMs()) / 10_000));
    return windows.toString();
  }

  private static String letterOf(Verdict record) {
    return switch (record.answer()) {
      case CLEAR -> "C";
      case VIOLATION -> "V";
      case UNKNOWN -> record.missing().getFirst().cause() == Missing.Cause.TOO_CLOSE ? "?" : "-";
    };
  }
}
