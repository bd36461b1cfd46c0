package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An agent recovers each of its bundled blinds, after another has had many more far away. */
class ForgottenBlindsTest {
  private static final int BLINDS = 100;
  private static final int FAR_M = 200_000;

  @Test
  void eachRecoveryClosuresItsOwnBlind() {
    assertThat(isClearAfterOthers(1000)).isTrue();
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "only a span from the bundle's first blind to its last is left",
      withExceptions = MultipleFailuresError.class)
  void alsoOnceTheShardHasForgottenTheirBundle() {
    boolean isClear = isClearAfterOthers(70_000);
    assertSoftly(bug -> bug.assertThat(isClear).isTrue());
  }

  private static boolean isClearAfterOthers(int others) {
    return play(others).verdict(0, 0, 90).isAllClear();
  }

  private static ScriptedShard play(int others) {
    List<PlaceSpec> sites =
        IntStream.of(0, FAR_M).mapToObj(m -> new PlaceSpec("s" + m, Field.point(m, 0), 0)).toList();
    RuleSpec rule =
        new RuleSpec("r", "collection", RuleSpec.Scope.REACH, sites, 120_000, List.of("a", "b"));
    ScriptedShard shard =
        new ScriptedShard(
            Field.mission(Field.agent("a", 0), Field.agent("b", FAR_M))
                .endingAt(Mission.NO_END)
                .withRules(List.of(rule)));
    IntStream.range(0, BLINDS).forEach(second -> shard.record(0, blind(at(second), 0)));
    shard.run(BLINDS, BLINDS, 0, 1);
    int second = BLINDS;
    for (; second < BLINDS + others / 100; second += 10) {
      for (int i = 0; i < 1000; i++) {
        shard.record(1, blind(at(second) + 10L * i, FAR_M));
      }
      shard.run(second + 10L, second + 10L, 0, 1);
    }
    assertThat(shard.verdict(0, 0, 90).isAllClear()).isFalse();

    Event fix = Event.position(at(second), lat(0), lon(0));
    for (int i = 0; i < BLINDS; i++) {
      shard.record(0, new RecoveredSpan(at(i), at(i) + 2, Concerns.ALL).at(fix));
    }
    shard.run(second + 10L, second + 30L, 0, 1);
    return shard;
  }

  private static Event blind(long timeMs, int eastM) {
    return Event.blind(timeMs, lat(0), lon(eastM), timeMs + 2, Concerns.COLLECT);
  }
}
