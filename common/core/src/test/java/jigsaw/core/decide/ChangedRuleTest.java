package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.agent;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a collection rule's kinds makes a new version of it, with the same sites. */
class ChangedRuleTest {
  private static final int NEW_VERSION = 3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCollectWithNoFixStillCountsForTheSiteThatItNamed(boolean retired) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    if (retired) {
      shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    }
    shard.run(10, 10, 0, 1);
    shard.follow(Amendment.apply(shard.mission(), wantingOnlyA(shard.mission()), at(20)));
    shard.run(20, 30, 1);

    shard.record(0, Event.collect(at(15), 0, 0, "a", "near"));
    shard.run(20, 40, 0);

    assertThat(shard.verdict(NEW_VERSION, 20))
        .matches(
            verdict -> retired ? verdict.contradicted() : verdict.answer() == Answer.VIOLATION);
  }

  private static Mission wantingOnlyA(Mission now) {
    List<RuleSpec> rules = new ArrayList<>(now.rules());
    RuleSpec old = rules.getFirst();
    rules.set(
        0,
        new RuleSpec(
            old.name(), old.type(), old.scope(), old.places(), old.withinMs(), List.of("a")));
    return new Mission(
        now.name(),
        1,
        now.startsMs(),
        now.endsMs(),
        now.windowMs(),
        now.positionErrorM(),
        now.agents(),
        now.areas(),
        rules);
  }
}
