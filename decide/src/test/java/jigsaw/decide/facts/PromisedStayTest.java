package jigsaw.decide.facts;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Release;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Edits;
import jigsaw.decide.ScriptedShard;
import jigsaw.decide.coverage.FleetCoverage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A robot parks with an off. If it stays, it breaks the rule 18 s in, late in the second window.
 */
class PromisedStayTest {
  static Stream<Arguments> forms() {
    return Stream.of("for", "seconds", "hours", "permit")
        .flatMap(form -> Stream.of(Arguments.of(form, false), Arguments.of(form, true)));
  }

  @ParameterizedTest
  @MethodSource("forms")
  void oneThatLeavesInTimeBreaksNothing(String form, boolean tolerant) {
    ScriptedShard shard = parkedUnder(form, tolerant);
    leave(shard, 20);
    shard.decide(14);
    shard.decide(19);
    shard.run(20, 20, 0);

    assertThat(violations(shard)).isEmpty();
    assertThat(shard.verdict(0, 18).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("forms")
  void oneThatIsSilentLeavesTheBreachUnknownUntilItSigns(String form, boolean tolerant) {
    atNewestFormat(
        () -> {
          ScriptedShard shard = parkedUnder(form, tolerant);
          shard.decide(23);
          shard.decide(33);
          shard.restart();

          assertThat(violations(shard)).isEmpty();
          assertThat(shard.verdict(0, 0).isAllClear()).isTrue();
          assertAwaitsParked(shard.verdict(0, 18));

          shard.seal(20, 0);
          shard.decide(34);
          assertThat(shard.verdict(0, 18).answer()).isEqualTo(Answer.VIOLATION);
          assertThat(shard.verdict(0, 18).evidence()).isEqualTo(Evidence.COMPLETE);
          // The seconds that are proved by now use up the budget for a whole lookback.
          if (!form.equals("seconds")) {
            assertAwaitsParked(shard.verdict(0, 28));
          }
        });
  }

  /** After an hour, the windows have long been in the archive. */
  @ParameterizedTest
  @MethodSource("forms")
  void oneThatLeftInAJamGetsItsClearsAndOneThatStayedItsViolations(String form, boolean tolerant) {
    for (int jamS : new int[] {40, 3000, 5000}) {
      for (boolean left : new boolean[] {false, true}) {
        atNewestFormat(
            () -> {
              ScriptedShard shard = parkedUnder(form, tolerant);
              IntStream.rangeClosed(2, jamS / 10).forEach(window -> shard.decide(10L * window + 3));
              shard.restart();
              if (left) {
                leave(shard, jamS);
              }
              shard.seal(jamS, 0);
              shard.decide(jamS + 4);

              for (int second = 10; second < jamS; second += 10) {
                assertThat(shard.verdict(0, second).answer())
                    .as("at %d s of %d", second, jamS)
                    .isEqualTo(left ? Answer.CLEAR : Answer.VIOLATION);
                assertThat(shard.verdict(0, second).evidence()).isEqualTo(Evidence.COMPLETE);
              }
              assertThat(violations(shard).isEmpty()).isEqualTo(left);
            });
      }
    }
  }

  @ParameterizedTest
  @MethodSource("forms")
  void oneWhoseAgentGoesOnSigningIsNeverCalledParked(String form, boolean tolerant) {
    atNewestFormat(
        () -> {
          ScriptedShard shard = parkedUnder(form, tolerant);
          shard.decide(20);
          shard.seal(20, 0);
          shard.decide(21);

          assertThat(shard.feed())
              .filteredOn(record -> record.rule() == 0 && record.fromMs() == at(10))
              .extracting(Verdict::answer)
              .containsExactly(Answer.VIOLATION);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCellWithRoomForItStaysClear(boolean tolerant) {
    ScriptedShard shard = parkedUnder(ruleOf("occupancy", 1, 0), tolerant);
    shard.decide(600);

    assertThat(shard.verdict(0, 590).isAllClear()).isTrue();
  }

  /** A report's facts come in any order, so the stay that follows the off may be the first. */
  @ParameterizedTest
  @MethodSource("forms")
  void theStayOfAPunctualReturnProvesThePromiseByItself(String form, boolean tolerant) {
    ScriptedShard shard = parkedUnder(form, tolerant);
    shard.decide(23);
    shard.recordOnly(0, Event.position(at(3600), lat(0), lon(9)));
    shard.refoldFromNothing();
    shard.deliver(0, 2);
    shard.decide(3601);

    assertThat(shard.verdict(0, 18).answer()).isEqualTo(Answer.VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWindowsAfterItWasLostWaitForItNoMore(boolean tolerant) {
    atNewestFormat(
        () -> {
          ScriptedShard shard = parkedUnder("hours", tolerant);
          shard.decide(53);
          assertAwaitsParked(shard.verdict(0, 40));

          shard.follow(Amendment.end(shard.mission(), "g", at(30), true));
          shard.decide(54);
          assertAwaitsParked(shard.verdict(0, 20));
          assertThat(shard.verdict(0, 40).isAllClear()).isTrue();
        });
  }

  /** A node of the release before could not read the new cause. */
  @Test
  void untilTheClusterIsFinalizedItIsTooCloseToCall() {
    ScriptedShard shard = parkedUnder("hours", false);
    shard.decide(23);
    assertThat(shard.verdict(0, 18).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.TOO_CLOSE);

    shard.run(20, 20, 0);
    assertThat(shard.verdict(0, 18).answer()).isEqualTo(Answer.VIOLATION);
  }

  /** Release 0.7.0 would otherwise go on from the saved state, and settle that window as Clear. */
  @Test
  void untilTheClusterIsFinalizedAnUnsettledWindowIsSavedAsUnjudged() {
    assertThat(secondsSavedAsUnjudged()).containsExactly(10, 20, 30);
    atNewestFormat(() -> assertThat(secondsSavedAsUnjudged()).containsExactly(30));
  }

  /** The windows before 30 s have been judged, and the first of them is settled. */
  private static List<Integer> secondsSavedAsUnjudged() {
    Mission mission = Edits.endless(Field.agent("g", 9)).withRules(List.of(ruleOf("hours")));
    Rulebook rulebook = new Rulebook(mission);
    Supplier<BreachFinder> empty =
        () -> new BreachFinder(rulebook.rules().getFirst(), 0, new FleetCoverage(rulebook));
    BreachFinder finder = empty.get();
    ScriptedShard shard = new ScriptedShard(mission);
    shard.reportAs(
        report -> {
          report.facts().forEach(finder::merge);
          return report;
        });
    shard.record(0, Event.off(at(0), lat(0), lon(9), at(3600)));
    shard.seal(10, 0);
    shard.decide(10);
    assertThat(finder.judge(mission.windowOf(at(30)), null, 0, 0, window -> window)).isEmpty();

    ByteWriter saved = new ByteWriter();
    finder.write(saved, mission.windowOf(at(10)));
    BreachFinder restored = empty.get();
    restored.restore(new ByteReader(saved.toBytes()));
    RangeSet unjudged = restored.takeUnjudged(0, mission.windowOf(at(40)));
    return Stream.of(0, 10, 20, 30)
        .filter(second -> unjudged.contains(mission.windowOf(at(second))))
        .toList();
  }

  private static void assertAwaitsParked(Verdict record) {
    assertThat(record.answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(record.shownEvidence()).isEqualTo(Evidence.INCOMPLETE);
    assertThat(record.atRisk()).isTrue();
    assertThat(record.missing())
        .extracting(Missing::agent, Missing::first, Missing::cause)
        .containsExactly(tuple(0, 2L, Missing.Cause.PARKED));
  }

  /** It is out of the yard at 14 s, and parks there until that time. */
  private static void leave(ScriptedShard shard, long untilSeconds) {
    shard.record(0, Event.off(at(14), lat(0), lon(40), at(untilSeconds)));
  }

  private static void atNewestFormat(Runnable test) {
    Release release = new Release(Release.NAME, Release.current().newestFormat());
    release.use(release.newestFormat());
    release.run(test);
  }

  private static List<Verdict> violations(ScriptedShard shard) {
    return shard.feed().stream()
        .filter(one -> one.rule() == 0 && one.answer() == Answer.VIOLATION)
        .toList();
  }

  private static ScriptedShard parkedUnder(String form, boolean tolerant) {
    return parkedUnder(ruleOf(form), tolerant);
  }

  private static ScriptedShard parkedUnder(RuleSpec rule, boolean tolerant) {
    Mission mission = Edits.endless(Field.agent("g", 9)).withRules(List.of(rule));
    ScriptedShard shard =
        new ScriptedShard(tolerant ? mission.withTolerance(Tolerance.DEFAULT) : mission);
    shard.record(0, Event.off(at(0), lat(0), lon(9), at(3600)));
    shard.seal(10, 0);
    shard.decide(10);
    shard.decide(13);
    return shard;
  }

  private static RuleSpec ruleOf(String form) {
    RuleSpec empty = ruleOf("occupancy", 0, 0);
    return switch (form) {
      case "for" -> empty.with(Settings.FOR, new SettingValue.Length(18_000));
      case "seconds" -> ruleOf("budget", 18, 60_000).with("sum", new SettingValue.Word("seconds"));
      case "hours" ->
          empty.with(
              Settings.DURING,
              new SettingValue.During(
                  new Hours(List.of(new Period(at(18), Mission.NO_END, null)))));
      default ->
          empty.withEachPlace(
              yard -> yard.withPermits(List.of(new Permit("p", List.of("g"), at(0), at(18)))));
    };
  }

  private static RuleSpec ruleOf(String type, long limit, long withinMs) {
    PlaceSpec yard = new PlaceSpec("yard", Field.square(-10, -10, 20), limit);
    return new RuleSpec("rule", type, RuleSpec.Scope.REACH, List.of(yard), withinMs, List.of());
  }
}
