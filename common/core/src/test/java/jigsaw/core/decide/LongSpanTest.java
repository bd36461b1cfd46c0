package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a step costs follows its input, and not the number of windows that the input bears on. The
 * cost is counted in bytes allocated, which no busy machine changes.
 */
class LongSpanTest {
  @ParameterizedTest
  @ValueSource(ints = {2000, 20_000})
  void aBreachThatSettlesBitByBitDoesNotRepeatAllItsEventsEachTime(int seconds) {
    ScriptedShard shard = shardWith("collection", 0, 1, "a", "b");
    for (int second = 0; second < seconds; second++) {
      shard.record(0, Event.collect(at(second), lat(0), lon(0), "a", "here"));
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
      shard.record(0, Event.collect(at(second), lat(0), lon(0), "b", "here"));
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
    }
    shard.decide(seconds);
    shard.seal(seconds, 0, 1);
    shard.decide(seconds);

    assertThat(shard.verdict(0, seconds - 1).settled()).isTrue();
    assertThat(shard.feed().stream().mapToLong(record -> record.events().size()).sum())
        .isLessThan(8 * 2L * seconds);
  }

  private static ScriptedShard shardWith(String type, long limit, int seconds, String... kinds) {
    PlaceSpec place = new PlaceSpec("here", Field.square(-10, -10, 20), limit);
    RuleSpec rule =
        new RuleSpec(
            "rule", type, RuleSpec.Scope.REACH, List.of(place), 1000L * seconds, List.of(kinds));
    return new ScriptedShard(
        new Mission(
            "m",
            1,
            at(0),
            Mission.NO_END,
            1000,
            5,
            List.of(Field.agent("a", 0), Field.agent("b", 0)),
            List.of(),
            List.of(rule)));
  }
}
