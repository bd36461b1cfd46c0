package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.report.EventRequest;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a rule's kinds or lookback makes a new version of it, with the same places. */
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
    shard.follow(
        Amendment.apply(
            shard.mission(), changing(shard.mission(), SITES, 10_000, List.of("a")), at(20)));
    shard.run(20, 30, 1);

    shard.record(0, Event.collect(at(15), 0, 0, "a", "near"));
    shard.run(20, 40, 0);

    assertThat(shard.verdict(NEW_VERSION, 20))
        .matches(
            verdict -> retired ? verdict.contradicted() : verdict.answer() == Answer.VIOLATION);
  }

  /** Another replica may have counted them, and its total would then never be proved. */
  @Test
  void anAddedZonesProofIncludesKeptEventsThatItsLookbackSkipped() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.record(1, Event.emit(at(11), lat(0), lon(0), 60));
    for (long second = 20; second <= 200; second += 10) {
      shard.record(1, Event.position(at(second - 5), lat(0), lon(30)));
      shard.run(second, second, 1);
    }
    shard.expire();
    assertThat(shard.expired(1).nextPresent(1)).isBetween(2L, 20L);
    Mission now = shard.mission();
    shard.follow(Amendment.apply(now, changing(now, ZONES, 300_000, List.of()), at(210)));
    shard.decide(204);

    EventRequest request =
        new EventRequest(NEW_VERSION, 0, now.windowOf(at(210)), at(0), at(211), List.of(0));

    assertThat(shard.foldOf(1).respondTo(request).amount()).isEqualTo(60);
  }

  private static Mission changing(Mission now, int rule, long withinMs, List<String> kinds) {
    List<RuleSpec> rules = new ArrayList<>(now.rules());
    RuleSpec old = rules.get(rule);
    rules.set(
        rule, new RuleSpec(old.name(), old.type(), old.scope(), old.places(), withinMs, kinds));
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
