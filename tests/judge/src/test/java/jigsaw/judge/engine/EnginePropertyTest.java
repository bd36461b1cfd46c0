package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Findings;
import jigsaw.judge.Judge;
import jigsaw.judge.LinkHistory;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.HandIns;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;

/**
 * The core engine against the oracle, on seeded random missions. {@code -Dseeds=N} runs more of
 * them, and {@code -DfirstSeed=S -Dseeds=1} repeats one and prints its trace.
 */
public class EnginePropertyTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  public static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final List<Integer> SEEDS_THAT_FOUND_BUGS =
      List.of(10, 23, 73, 75, 82, 300, 360, 1141, 1315, 1406, 2410, 2532, 3192, 5034, 5264, 6702);

  @Test
  void honestAgentsGetRightVerdictsUnderAnyOrderRepeatsAndLoss() {
    Set<String> seen = forEachSeed(random -> playAndJudge(RandomMission.of(random), random, true));
    assertThat(seen)
        .contains("CLEAR COMPLETE", "UNKNOWN INCOMPLETE", "UNKNOWN LOST")
        .contains("VIOLATION COMPLETE", "VIOLATION INCOMPLETE", "VIOLATION LOST")
        .noneMatch(outcome -> outcome.startsWith("limits"));
  }

  @Test
  void whateverAgentsDoAWrongClearIsContradictedAndExplained() {
    Set<String> seen = forEachSeed(random -> playAndJudge(RandomMission.of(random), random, false));
    assertThat(seen)
        .contains("contradicted", "limits SPEED", "limits AREA", "limits KIND", "limits OFF")
        .contains("limits SENSOR_RANGE", "limits MAX_EMIT", "limits CLOCK");
  }

  @Test
  void checkAgreesWithTheOracle() {
    assertThat(forEachSeed(random -> checkAndJudge(RandomMission.of(random), random)))
        .contains("CLEAR COMPLETE", "VIOLATION COMPLETE", "UNKNOWN LOST", "limits SPEED");
  }

  @Test
  void noWayOfFillingTheGapsBreaksAClearOrAWindowThatIsNotAtRisk() {
    assertThat(forEachSeed(EnginePropertyTest::fillGaps)).contains("a filling broke an Unknown");
  }

  @Test
  void underAToleranceTheVerdictsAreRightUnderAnyOrderRepeatsAndLoss() {
    assertThat(
            forEachSeed(
                SEEDS / 3, random -> playAndJudge(tolerant(random), random, random.nextBoolean())))
        .contains(
            "CLEAR COMPLETE", "VIOLATION COMPLETE", "too close 0", "too close 1", "too close 2");
  }

  @Test
  void underAToleranceCheckAgreesWithTheOracle() {
    assertThat(forEachSeed(random -> checkAndJudge(tolerant(random), random)))
        .contains(
            "CLEAR COMPLETE", "VIOLATION COMPLETE", "too close 0", "too close 1", "too close 2");
  }

  @Test
  void lateRecordsCountBreakNoLimitAndMarkTheClearsThatTheyAffect() {
    Set<String> seen =
        forEachSeed(
            random -> {
              Mission mission = random.nextBoolean() ? tolerant(random) : RandomMission.of(random);
              Trace trace = LateLogs.of(RandomLog.trace(mission, random, true), random);
              return random.nextBoolean() ? playAndJudge(trace, random) : checkAndJudge(trace);
            });
    assertThat(seen)
        .contains("contradicted", "CLEAR LOST", "CLEAR COMPLETE", "VIOLATION COMPLETE")
        .noneMatch(outcome -> outcome.startsWith("limits"));
  }

  @Test
  void andTheyHideNoOffender() {
    assertThat(
            forEachSeed(
                SEEDS / 3,
                random ->
                    playAndJudge(
                        LateLogs.of(
                            RandomLog.trace(RandomMission.of(random), random, false), random),
                        random)))
        .contains("contradicted", "CLEAR LOST", "limits SPEED");
  }

  @Test
  void doubtIsLiftedByWhatIsHandedInAndByNothingElse() {
    Set<String> seen =
        forEachSeed(
            random -> {
              Mission mission = random.nextBoolean() ? tolerant(random) : RandomMission.of(random);
              boolean inOrder = random.nextBoolean();
              Trace trace = HandIns.of(RandomLog.trace(mission, random, true), random, inOrder);
              return inOrder ? checkAndJudge(trace) : playAndJudge(trace, random);
            });
    assertThat(seen)
        .contains(
            "UNKNOWN became CLEAR COMPLETE",
            "UNKNOWN became VIOLATION LOST",
            "VIOLATION became VIOLATION COMPLETE",
            "UNKNOWN LOST")
        .noneMatch(outcome -> outcome.startsWith("limits"));
  }

  @Test
  void aRangeBoundsReachAndIsChecked() {
    Set<String> seen =
        forEachSeed(
            random -> {
              Mission mission =
                  RandomMission.ranged(
                      random.nextBoolean() ? tolerant(random) : RandomMission.of(random), random);
              return random.nextBoolean()
                  ? playAndJudge(mission, random, random.nextBoolean())
                  : checkAndJudge(mission, random);
            });
    assertThat(seen)
        .contains("limits RANGE", "contradicted", "CLEAR COMPLETE", "UNKNOWN INCOMPLETE");
  }

  @Test
  void agentsAreStoodDownCarriedAndResumed() {
    Set<String> seen =
        forEachSeed(
            2 * SEEDS,
            random -> {
              Mission drawn =
                  RandomMission.ranged(
                      random.nextBoolean() ? tolerant(random) : RandomMission.of(random), random);
              Mission mission = RandomMission.stoodDown(drawn, random);
              boolean inOrder = random.nextBoolean();
              Trace trace =
                  switch (random.nextInt(4)) {
                    case 0 -> HandIns.of(RandomLog.trace(mission, random, true), random, inOrder);
                    case 1 -> RandomLog.trace(mission, random, true);
                    default -> RandomLog.trace(mission, random, false);
                  };
              return inOrder ? checkAndJudge(trace) : playAndJudge(trace, random);
            });
    assertThat(seen)
        .contains(
            "limits STOOD_DOWN",
            "contradicted",
            "CLEAR COMPLETE",
            "UNKNOWN INCOMPLETE",
            "UNKNOWN became CLEAR COMPLETE");
  }

  @Test
  void tagsPermitsHoursAndHeightsDecideWhatCountsAndWhoBlocks() {
    Set<String> seen =
        forEachSeed(
            2 * SEEDS,
            random -> {
              Mission mission =
                  RandomTerms.of(
                      random.nextBoolean() ? tolerant(random) : RandomMission.of(random), random);
              return switch (random.nextInt(4)) {
                case 0 -> checkAndJudge(mission, random);
                case 1 ->
                    playAndJudge(
                        LateLogs.of(RandomLog.trace(mission, random, true), random), random);
                default -> playAndJudge(mission, random, random.nextBoolean());
              };
            });
    assertThat(seen)
        .contains(
            "limits MAX_HEIGHT",
            "limits CLIMB",
            "contradicted",
            "CLEAR COMPLETE",
            "VIOLATION COMPLETE",
            "UNKNOWN INCOMPLETE")
        .contains("too close 0", "too close 1", "too close 2");
  }

  @Test
  void aLateRecordCanMakeACloseCallAtANarrowedPlace() {
    Set<String> seen =
        forEachSeed(
            random -> {
              Mission mission = RandomTerms.of(tolerant(random), random);
              return playAndJudge(
                  LateLogs.of(RandomLog.trace(mission, random, true), random), random);
            });
    assertThat(seen).contains("CLEAR LOST");
  }

  @Test
  void rulesMayCountSomeKindsOtherActionsAndTimeSpent() {
    Set<String> seen =
        forEachSeed(
            2 * SEEDS,
            random -> {
              Mission plain = random.nextBoolean() ? tolerant(random) : RandomMission.of(random);
              Mission mission =
                  RandomTerms.inOtherForms(
                      random.nextInt(3) == 0 ? RandomTerms.of(plain, random) : plain, random);
              return switch (random.nextInt(4)) {
                case 0 -> checkAndJudge(mission, random);
                case 1 ->
                    playAndJudge(
                        LateLogs.of(RandomLog.trace(mission, random, true), random), random);
                default -> playAndJudge(mission, random, random.nextBoolean());
              };
            });
    assertThat(seen)
        .contains("contradicted", "CLEAR COMPLETE", "VIOLATION COMPLETE", "UNKNOWN INCOMPLETE")
        .contains("too close 0", "too close 1", "too close 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pairsKeepTheirDistanceWhateverTheOrderInWhichBoxesAndFixesCome(boolean narrowed) {
    Set<String> seen =
        forEachSeed(
            SEEDS / 2,
            random -> {
              Mission plain = random.nextInt(3) > 0 ? tolerant(random) : RandomMission.of(random);
              plain =
                  random.nextInt(4) == 0
                      ? RandomMission.stoodDown(RandomMission.ranged(plain, random), random)
                      : plain;
              Mission mission =
                  RandomTerms.withSeparation(
                      narrowed ? RandomTerms.of(plain, random) : plain, random);
              boolean serves = mission.history().services().isEmpty();
              return switch (random.nextInt(5)) {
                case 0 -> checkAndJudge(mission, random);
                case 1 ->
                    playAndJudge(
                        HandIns.of(RandomLog.trace(mission, random, true), random, false), random);
                case 2 ->
                    serves
                        ? playAndJudge(
                            LateLogs.of(RandomLog.trace(mission, random, true), random), random)
                        : checkAndJudge(mission, random);
                default -> playAndJudge(mission, random, random.nextBoolean());
              };
            });

    assertThat(seen)
        .contains("contradicted", "CLEAR COMPLETE", "VIOLATION COMPLETE", "UNKNOWN INCOMPLETE")
        .contains("too close 1", "too close 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsAreInOrderWhateverTheOrderInWhichTheyCome(boolean narrowed) {
    Set<String> seen =
        forEachSeed(
            SEEDS,
            random -> {
              Mission plain = random.nextInt(3) > 0 ? tolerant(random) : RandomMission.of(random);
              Mission mission =
                  RandomTerms.withSequences(
                      narrowed ? RandomTerms.of(plain, random) : plain, random);
              return playAnyWay(mission, random);
            });

    assertThat(seen)
        .contains("CLEAR LOST", "CLEAR COMPLETE", "VIOLATION COMPLETE", "UNKNOWN INCOMPLETE")
        .contains("too close 1", "too close 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jammingProvesNoShortfallWhateverTheOrderOfArrival(boolean narrowed) {
    Set<String> seen =
        forEachSeed(
            SEEDS,
            random -> {
              Mission plain = random.nextInt(3) > 0 ? tolerant(random) : RandomMission.of(random);
              plain = random.nextInt(5) == 0 ? RandomMission.stoodDown(plain, random) : plain;
              return playAnyWay(
                  RandomTerms.withShortfalls(
                      narrowed ? RandomTerms.of(plain, random) : plain, random),
                  random);
            });

    assertThat(seen)
        .contains(
            "CLEAR COMPLETE", "VIOLATION COMPLETE", "VIOLATION INCOMPLETE", "UNKNOWN INCOMPLETE")
        .contains("too close 1", "too close 2", "contradicted");
  }

  private static Stream<String> playAnyWay(Mission mission, Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> checkAndJudge(mission, random);
      case 1 ->
          playAndJudge(HandIns.of(RandomLog.trace(mission, random, true), random, false), random);
      case 2 -> playAndJudge(LateLogs.of(RandomLog.trace(mission, random, true), random), random);
      default -> playAndJudge(mission, random, random.nextBoolean());
    };
  }

  private static Mission tolerant(Random random) {
    return RandomMission.of(random).withTolerance(RandomMission.tolerance(random));
  }

  private static Stream<String> playAndJudge(Mission mission, Random random, boolean allHonest) {
    return playAndJudge(RandomLog.trace(mission, random, allHonest), random);
  }

  private static Stream<String> playAndJudge(Trace trace, Random random) {
    Oracle oracle = new Oracle(trace);
    ReplicaArrivals.Losses losses = ReplicaArrivals.Losses.values()[random.nextInt(3)];
    return judge(
        oracle,
        EngineRun.play(oracle.mission(), new ReplicaArrivals(oracle, random, losses), random));
  }

  private static Stream<String> checkAndJudge(Mission mission, Random random) {
    return checkAndJudge(RandomLog.trace(mission, random, random.nextBoolean()));
  }

  static Stream<String> checkAndJudge(Trace trace) {
    Mission mission = trace.mission();
    List<Map.Entry<Integer, Event>> lines = new ArrayList<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      for (Event event : trace.log(agent).events()) {
        lines.add(Map.entry(agent, event));
      }
    }
    lines.sort(Comparator.comparingLong(line -> line.getValue().timeMs()));
    Trace inTimeOrder = new Trace(mission);
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(mission, records::add);
    for (Map.Entry<Integer, Event> line : lines) {
      inTimeOrder.add(line.getKey(), line.getValue());
      checker.accept(line.getKey(), line.getValue());
    }
    checker.finish();
    Arrivals atOnce = new LinkHistory(mission.agents().size()).earliest();
    List<Run.Seen> feed =
        records.stream().map(r -> new Run.Seen((double) Mission.NO_END, r)).toList();
    return judge(
        new Oracle(inTimeOrder),
        new Run(atOnce, atOnce, Arrivals.NEVER, 0, List.of(feed), List.of(), records));
  }

  private static Stream<String> fillGaps(Random random) {
    Mission mission = RandomMission.of(random);
    Oracle oracle = new Oracle(RandomLog.trace(mission, random, true));
    ReplicaArrivals deliveries = new ReplicaArrivals(oracle, random, ReplicaArrivals.Losses.TAILS);
    List<Verdict> records = EngineRun.play(mission, deliveries, random).finalVerdicts();
    printIfAlone(oracle, deliveries);
    Set<String> seen = new HashSet<>();
    for (RuleSpec rule : mission.rules()) {
      Geometry target = rule.places().get(random.nextInt(rule.places().size())).shape();
      Oracle filled = new Oracle(new GapFiller(oracle, deliveries, random).fillTowards(target));
      printIfAlone(filled, deliveries);
      for (Verdict record : records) {
        int from = (int) (mission.windowOf(record.fromMs()) - mission.firstWindow());
        int to = (int) (mission.windowOf(record.toMs()) - mission.firstWindow());
        if (record.answer() != Answer.VIOLATION
            && !filled.broken(record.rule(), record.place()).get(from, to).isEmpty()) {
          assertThat(record.atRisk()).as("a filling breaks %s", record).isTrue();
          seen.add("a filling broke an Unknown");
        }
      }
    }
    return seen.stream();
  }

  /** Returns the kinds of outcome that the run had, to show that the seeds reach them all. */
  static Stream<String> judge(Oracle oracle, Run run) {
    printIfAlone(oracle, run.earliest());
    Findings findings = Judge.judgeVerdicts(oracle, run).findings();
    if (!findings.passed()) {
      throw new AssertionError(findings);
    }
    return Stream.concat(
        run.finalVerdicts().stream().map(EnginePropertyTest::outcomeOf),
        revisionsIn(run.finalVerdicts()).stream());
  }

  private static Set<String> revisionsIn(List<Verdict> records) {
    Map<List<Long>, Verdict> latest = new HashMap<>();
    Set<String> revisions = new HashSet<>();
    for (Verdict record : records) {
      Verdict before =
          latest.put(List.of((long) record.rule(), (long) record.place(), record.fromMs()), record);
      if (before != null && before.evidence() == Evidence.LOST) {
        revisions.add(before.answer() + " became " + record.answer() + " " + record.evidence());
      }
    }
    return revisions;
  }

  private static String outcomeOf(Verdict v) {
    if (v.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.TOO_CLOSE)) {
      return "too close " + v.rule();
    }
    return v.contradicted()
        ? "contradicted"
        : v.broke() != null ? "limits " + v.broke() : v.answer() + " " + v.evidence();
  }

  private static void printIfAlone(Oracle oracle, Arrivals arrivals) {
    if (SEEDS == 1) {
      System.err.println(oracle.mission());
      for (int agent = 0; agent < oracle.mission().agents().size(); agent++) {
        for (Event event : oracle.trace().log(agent).events()) {
          long atMs = arrivals.eventMs(agent, (int) event.seq(), event.timeMs());
          System.err.println(agent + " " + event + " arrives " + atMs);
        }
      }
    }
  }

  static Set<String> forEachSeed(Function<Random, Stream<String>> property) {
    return forEachSeed(SEEDS, property);
  }

  public static Set<String> forEachSeed(int seeds, Function<Random, Stream<String>> property) {
    Set<String> outcomes = ConcurrentHashMap.newKeySet();
    Map<Integer, Throwable> failures = Collections.synchronizedMap(new TreeMap<>());
    Stream.concat(
            IntStream.range(FIRST_SEED, FIRST_SEED + Math.max(1, seeds)).boxed(),
            SEEDS == 1 ? Stream.empty() : SEEDS_THAT_FOUND_BUGS.stream())
        .parallel()
        .forEach(
            seed -> {
              try {
                property.apply(new Random(seed * 0x9E3779B97F4A7C15L)).forEach(outcomes::add);
              } catch (RuntimeException | AssertionError failure) {
                failures.put(seed, failure);
              }
            });
    if (!failures.isEmpty()) {
      String all =
          failures.entrySet().stream()
              .limit(40)
              .map(e -> "seed " + e.getKey() + ": " + e.getValue())
              .collect(Collectors.joining("\n"));
      throw new AssertionError(
          failures.size() + " seeds failed\n" + all, failures.values().iterator().next());
    }
    return outcomes;
  }
}
