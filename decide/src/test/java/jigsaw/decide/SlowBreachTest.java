package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Breaches of the top speed that build up for longer than evidence is kept. The error is 5 m. */
class SlowBreachTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCreepIsFoundAndProvedByAFixThatWasKept(boolean refilled) {
    ScriptedShard shard = new ScriptedShard(agent(0));
    for (int step = 0; step < 30; step++) {
      fix(shard, step, 0.17 * step, 0);
    }
    assertThat(shard.expired(0).containsAll(2, 20)).isTrue();
    if (refilled) {
      shard.refill();
    }

    fix(shard, 30, 5.1, 0);

    assertThat(breaches(shard))
        .singleElement()
        .extracting(Verdict::events)
        .isEqualTo(List.of(new EventRange(0, 1, 1), new EventRange(0, 31, 31)));
    assertThat(shard.expired(0).contains(1)).isFalse();
  }

  @Test
  void aNoisyMastKeepsFewFixesAndEachBreachNamesOne() {
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      ScriptedShard shard = new ScriptedShard(agent(0));
      int step = 0;
      for (; step < 600; step++) {
        fix(shard, step, 0.5 * random.nextGaussian(), 0.5 * random.nextGaussian());
      }
      assertThat(shard.expired(0).size()).isGreaterThan(500);

      double heading = random.nextDouble(2 * Math.PI);
      for (double awayM = 2; breaches(shard).isEmpty(); awayM += 0.1) {
        fix(shard, step++, awayM * Math.sin(heading), awayM * Math.cos(heading));
      }

      assertThat(breaches(shard).getFirst().events())
          .hasSize(2)
          .noneMatch(named -> shard.expired(0).intersects(named.first(), named.last()));
    }
  }

  @Test
  void anAgentBelowItsTopSpeedKeepsNoOldFix() {
    ScriptedShard shard = new ScriptedShard(agent(10));
    for (int step = 0; step < 40; step++) {
      fix(shard, step, 500.0 * step, 0);
    }

    assertThat(shard.expired(0).containsAll(1, 30)).isTrue();
  }

  /** One fix a minute, far from the cells, after which all that may expire does. */
  private static void fix(ScriptedShard shard, int minute, double eastM, double northM) {
    shard.record(0, Event.position(at(60L * minute + 1), lat(1000 + northM), lon(eastM)));
    shard.run(60L * minute + 60, 60L * minute + 60, 0);
    shard.expire();
  }

  private static List<Verdict> breaches(ScriptedShard shard) {
    return shard.feed().stream().filter(record -> record.broke() == Limit.SPEED).toList();
  }

  private static AgentSpec agent(double topMps) {
    return new AgentSpec(
        "a", "s", "r", null, topMps, List.of("a", "b"), 50, 1000, AgentSpec.NO_AREA, "");
  }
}
