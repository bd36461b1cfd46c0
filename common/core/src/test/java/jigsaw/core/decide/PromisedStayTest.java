package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A robot parks with an off. If it stays, it breaks the rule 18 s in, late in the second window.
 */
class PromisedStayTest {
  @ParameterizedTest
  @ValueSource(strings = {"for", "seconds", "hours", "permit"})
  void oneThatLeavesInTimeBreaksNothing(String form) {
    ScriptedShard shard = parkedUnder(form);
    shard.record(0, Event.position(at(14), lat(0), lon(12)));
    shard.decide(14);
    shard.decide(19);
    shard.run(20, 20, 0);

    assertThat(violations(shard)).isEmpty();
    assertThat(shard.verdict(0, 18).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"for", "seconds", "hours", "permit"})
  void oneThatStaysIsAViolationFromThatInstantWithNoMoreInput(String form) {
    ScriptedShard shard = parkedUnder(form);
    shard.decide(16);
    shard.restart();
    assertThat(violations(shard)).isEmpty();
    assertThat(shard.decider().nextDueMs()).isBetween(at(18) - 1, at(18));

    shard.feed().addAll(shard.decider().decideNews(at(18)));
    assertThat(violations(shard)).extracting(Verdict::fromMs).containsExactly(at(10));
    assertThat(shard.decider().begin(at(20))).extracting(Verdict::fromMs).containsExactly(at(20));
  }

  private static List<Verdict> violations(ScriptedShard shard) {
    return shard.feed().stream()
        .filter(one -> one.rule() == 0 && one.answer() == Answer.VIOLATION)
        .toList();
  }

  private static ScriptedShard parkedUnder(String form) {
    ScriptedShard shard =
        new ScriptedShard(Edits.endless(Field.agent("g", 9)).withRules(List.of(ruleOf(form))));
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
