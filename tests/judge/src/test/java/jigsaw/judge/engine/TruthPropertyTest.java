package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.HandIns;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts on noisy logs, against the continuous truth behind them. */
@Tag("slow")
class TruthPropertyTest {
  @Test
  void noBreachInTheTruthEndsAsClear() {
    assertThat(
            EnginePropertyTest.forEachSeed(random -> breachesAreNeverClear(random, false, false)))
        .contains("collection UNKNOWN", "budget UNKNOWN", "occupancy UNKNOWN")
        .contains("collection VIOLATION", "budget VIOLATION", "occupancy VIOLATION")
        .contains("shown in a later window");
  }

  /**
   * Robots go blind, record first, lose fixes, and hand in all, some or none of what they missed.
   */
  @Test
  void norDoesOneWhenDoubtIsNarrowedAndLifted() {
    assertThat(EnginePropertyTest.forEachSeed(random -> breachesAreNeverClear(random, true, false)))
        .contains("collection UNKNOWN", "budget UNKNOWN", "occupancy UNKNOWN")
        .contains("collection VIOLATION", "budget VIOLATION", "occupancy VIOLATION")
        .contains("a hand-in made a Clear");
  }

  /** They also keep to ranges, and are stored, stood down, carried about and resumed. */
  @Test
  void norWithAllTheMeansMixed() {
    assertThat(EnginePropertyTest.forEachSeed(random -> breachesAreNeverClear(random, true, true)))
        .contains("collection UNKNOWN", "budget UNKNOWN", "occupancy UNKNOWN")
        .contains("collection VIOLATION", "budget VIOLATION", "occupancy VIOLATION")
        .contains("a hand-in made a Clear");
  }

  @Test
  void norDoesOneAtTheEdgeOfALayerAnHourOrAPermit() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                random -> breachesAreNeverClear(narrowed(random), random, random.nextBoolean())))
        .contains("collection UNKNOWN", "budget UNKNOWN", "occupancy UNKNOWN")
        .contains("collection VIOLATION", "budget VIOLATION", "occupancy VIOLATION");
  }

  @Test
  void norDoesOneOfSomeKindsOrOfTimeSpent() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                random ->
                    breachesAreNeverClear(
                        RandomTerms.inOtherForms(narrowed(random), random),
                        random,
                        random.nextBoolean())))
        .contains("collection UNKNOWN", "budget UNKNOWN", "occupancy UNKNOWN")
        .contains("collection VIOLATION", "budget VIOLATION", "occupancy VIOLATION");
  }

  @Test
  void norDoesOneOfAPairThatComesTooNear() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                random -> {
                  Mission mission =
                      switch (random.nextInt(3)) {
                        case 0 -> free(random);
                        case 1 -> narrowed(random);
                        default -> RandomMission.stoodDown(free(random), random);
                      };
                  return breachesAreNeverClear(
                      RandomTerms.withSeparation(mission, random), random, random.nextBoolean());
                }))
        .contains("separation UNKNOWN", "separation VIOLATION");
  }

  @Test
  void norDoesOneOfALeastNumber() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                random -> {
                  Mission mission = random.nextBoolean() ? free(random) : narrowed(random);
                  return breachesAreNeverClear(
                      RandomTerms.withShortfalls(mission, random), random, random.nextBoolean());
                }))
        .contains("budget-shortfall UNKNOWN", "budget-shortfall VIOLATION")
        .contains("occupancy-shortfall UNKNOWN", "occupancy-shortfall VIOLATION");
  }

  @Test
  void aFleetThatKeepsWellWithinTheRulesGetsClear() {
    assertThat(EnginePropertyTest.forEachSeed(TruthPropertyTest::carefulFleet))
        .containsExactly("CLEAR");
  }

  /** The shard has long since moved those windows' state to its archive. */
  @Test
  void anAgentThatIsJammedForMinutesChangesNoAnswer() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                EnginePropertyTest.SEEDS / 15, TruthPropertyTest::longJam))
        .contains("0 TOO_CLOSE", "1 TOO_CLOSE", "2 TOO_CLOSE");
  }

  /** The squads are asked for the fixes that lie near the replayed ones. */
  @Test
  void norDoesOneThatCameNearAnother() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                EnginePropertyTest.SEEDS / 30,
                random -> longJam(random, mission -> RandomTerms.withSeparation(mission, random))))
        .contains("1 TOO_CLOSE", "2 TOO_CLOSE");
  }

  @Test
  void norDoesOneThatTookAStep() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                EnginePropertyTest.SEEDS / 15,
                random -> longJam(random, mission -> RandomTerms.withSequences(mission, random))))
        .contains("1 TOO_CLOSE");
  }

  @Test
  void norDoesOneThatCouldHaveMadeUpANumber() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                EnginePropertyTest.SEEDS / 15,
                random -> longJam(random, mission -> RandomTerms.withShortfalls(mission, random))))
        .contains("1 TOO_CLOSE", "2 TOO_CLOSE");
  }

  /** In the first, a late record adds to a close call. The second has windows of one second. */
  @ParameterizedTest
  @ValueSource(ints = {21, 27})
  void norDoesAFractionOfASecond(int seed) {
    assertThat(longJam(new Random(seed * 0x9E3779B97F4A7C15L))).isNotEmpty();
  }

  private static Stream<String> longJam(Random random) {
    return longJam(random, UnaryOperator.identity());
  }

  private static Stream<String> longJam(Random random, UnaryOperator<Mission> restated) {
    Mission drawn = restated.apply(RandomMission.of(random));
    drawn = drawn.endingAt(Field.START_MS + 120 * drawn.windowMs());
    Mission mission =
        mission(drawn, drawn.agents(), drawn.rules(), RandomMission.tolerance(random));
    TrueMotion world = new TrueMotion(mission, roaming(random), true, random);
    Trace trace = random.nextBoolean() ? world.trace() : HandIns.of(world.trace(), random, true);
    List<Verdict> late = LongJam.settledRecords(trace, 0);
    List<Verdict> inOrder = TrueMotion.check(trace);
    Oracle oracle = new Oracle(trace);
    Map<List<Long>, String> expected = answers(oracle, inOrder);
    assertThat(answers(oracle, late))
        .hasSameSizeAs(expected)
        .allSatisfy(
            (window, answer) ->
                assertThat(answer).as("%s", window).isEqualTo(expected.get(window)));
    return late.stream()
        .flatMap(record -> record.missing().stream().map(gap -> record.rule() + " " + gap.cause()));
  }

  /**
   * A later record replaces an earlier one. A close call that a late record makes may find its
   * window Clear, and then marks it. Only such a Clear stands for an Unknown.
   */
  private static Map<List<Long>, String> answers(Oracle oracle, List<Verdict> records) {
    Mission mission = oracle.mission();
    Map<List<Long>, String> answers = new HashMap<>();
    for (Verdict record : records) {
      for (long ms = record.fromMs(); ms < record.toMs(); ms += mission.windowMs()) {
        boolean markedByALatePiece =
            record.answer() == Answer.CLEAR
                && record.evidence() == Evidence.LOST
                && oracle
                    .closeness(record.rule())
                    .hasLatePiece(record.place(), mission.windowOf(ms), Held.EVERYTHING);
        answers.put(
            List.of((long) record.rule(), (long) record.place(), ms),
            (markedByALatePiece ? Answer.UNKNOWN : record.answer())
                + " "
                + record.evidence()
                + record.contradicted());
      }
    }
    return answers;
  }

  private static TrueMotion.Goals roaming(Random random) {
    return _ -> new double[] {35 + 35 * random.nextGaussian(), 20 + 25 * random.nextGaussian()};
  }

  private static Stream<String> breachesAreNeverClear(
      Random random, boolean handsIn, boolean standsDown) {
    Mission free = free(random);
    Mission mission =
        standsDown ? RandomMission.stoodDown(RandomMission.ranged(free, random), random) : free;
    return breachesAreNeverClear(mission, random, handsIn);
  }

  private static Mission free(Random random) {
    Mission drawn = RandomMission.of(random);
    return mission(drawn, drawn.agents(), drawn.rules(), RandomMission.tolerance(random));
  }

  private static Mission narrowed(Random random) {
    Mission drawn = RandomMission.of(random);
    Tolerance tolerance = RandomMission.tolerance(random);
    return RandomTerms.of(
        mission(drawn, drawn.agents(), drawn.rules(), tolerance.withHeight(tolerance.fixM())),
        random);
  }

  private static Stream<String> breachesAreNeverClear(
      Mission mission, Random random, boolean handsIn) {
    Oracle terms = new Oracle(new Trace(mission));
    TrueMotion world = new TrueMotion(mission, roaming(random), true, random);
    Trace trace = handsIn ? HandIns.of(world.trace(), random, true) : world.trace();
    List<Verdict> records = TrueMotion.check(trace);
    assertThat(records).noneMatch(record -> record.rule() == Verdict.LIMITS);
    Set<String> seen = new HashSet<>();
    if (handsIn && clearMs(records) > clearMs(TrueMotion.check(withoutRecoveries(trace)))) {
      seen.add("a hand-in made a Clear");
    }
    for (Verdict record : records) {
      RuleSpec rule = mission.rules().get(record.rule());

      for (long ms = Math.max(record.fromMs(), mission.startsMs());
          ms < record.toMs();
          ms += TrueMotion.STEP_MS) {
        long byMs = world.showsByMs(terms.rule(record.rule()), record.place(), ms);
        if (byMs > 0 && !record.isAllClear()) {
          seen.add(rule.type() + " " + record.answer());
          break;
        }
        if (byMs > 0 && byMs < mission.endsMs()) {
          assertThat(records)
              .as("%s is broken at %d, and must show by %d", record, ms, byMs)
              .anyMatch(
                  later ->
                      later.rule() == record.rule()
                          && later.place() == record.place()
                          && !later.isAllClear()
                          && later.fromMs() >= record.toMs()
                          && later.fromMs() <= byMs);
          seen.add("shown in a later window");
        }
      }
    }
    return seen.stream();
  }

  private static long clearMs(List<Verdict> records) {
    return records.stream()
        .filter(Verdict::isAllClear)
        .mapToLong(record -> record.toMs() - record.fromMs())
        .sum();
  }

  private static Trace withoutRecoveries(Trace whole) {
    Trace trace = new Trace(whole.mission());
    for (int agent = 0; agent < whole.mission().agents().size(); agent++) {
      for (Event event : whole.log(agent).events()) {
        if (RecoveredSpan.of(event) == null) {
          trace.add(agent, event);
        }
      }
    }
    return trace;
  }

  /** Two agents fill a cell and one flies 60 m from it. All emit, and collect all kinds but one. */
  private static Stream<String> carefulFleet(Random random) {
    List<AgentSpec> agents = new ArrayList<>();
    for (int agent = 0; agent < 3; agent++) {
      Fix start = new Fix(Field.START_MS, Field.lat(20), Field.lon(agent < 2 ? 20 : 110));
      agents.add(
          new AgentSpec(
              "a" + agent, "s" + agent, "r", start, 20, List.of("a", "b"), 50, 0, -1, ""));
    }
    RuleSpec.Scope scope = RuleSpec.Scope.REACH;
    List<RuleSpec> rules =
        List.of(
            new RuleSpec("jigsaw", "collection", scope, places(0), 5000, RandomMission.KINDS),
            new RuleSpec("radio", "budget", scope, places(400), 2000, List.of()),
            new RuleSpec("crowding", "occupancy", scope, places(2), 0, List.of()));
    Mission mission = mission(RandomMission.of(random), agents, rules, new Tolerance(250, 5, 1500));
    TrueMotion.Goals goals =
        agent -> new double[] {(agent < 2 ? 0 : 100) + random.nextInt(40), random.nextInt(40)};
    return TrueMotion.check(new TrueMotion(mission, goals, false, random).trace()).stream()
        .map(v -> v.answer().name());
  }

  private static List<PlaceSpec> places(long limit) {
    return List.of(new PlaceSpec("yard", Field.square(0, 0, 40), limit));
  }

  /** Its limits allow for all the noise, so that every agent keeps them. */
  private static Mission mission(
      Mission times, List<AgentSpec> agents, List<RuleSpec> rules, Tolerance tolerance) {
    long startsMs =
        agents.stream()
            .flatMap(a -> Stream.ofNullable(a.start()))
            .mapToLong(Fix::timeMs)
            .findAny()
            .orElse(times.startsMs());
    List<AgentSpec> free =
        agents.stream()
            .map(
                a ->
                    new AgentSpec(
                        a.name(),
                        a.squad(),
                        a.region(),
                        a.start(),
                        a.maxSpeedMps(),
                        a.kinds(),
                        a.sensorRangeM(),
                        AgentSpec.UNLIMITED,
                        AgentSpec.NO_AREA,
                        ""))
            .toList();
    double errorM = 2 * tolerance.fixM() + 20 * 2 * (double) tolerance.clockMs() / 1000 + 1;
    return new Mission(
            "world", 1, startsMs, times.endsMs(), times.windowMs(), errorM, free, List.of(), rules)
        .withTolerance(tolerance);
  }
}
