package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.report.Doubt;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.junit.jupiter.api.Test;

/** What an agent does once its service or the mission is over holds up no window. */
class AfterTheEndTest {
  @Test
  void aStrayEventAfterTheMissionLeavesAnOffThroughItsLastWindowStanding() {
    ScriptedShard shard = new ScriptedShard(Field.mission(agent("a", 100)).endingAt(at(20)));
    shard.record(0, Event.off(at(5), lat(0), lon(100), at(20)));
    shard.seal(10, 0);
    shard.record(0, Event.position(at(21), lat(0), lon(50_000)));
    shard.decide(30);

    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
  }

  @Test
  void aSilenceAfterTheLastFixOfAServiceEndsWithIt() {
    ScriptedShard shard =
        new ScriptedShard(
            Field.mission(agent("a", 20))
                .endingAt(Mission.NO_END)
                .withTolerance(Tolerance.DEFAULT));
    for (long second = 1; second < 10; second += 2) {
      shard.record(0, Event.position(at(second), lat(0), lon(20)));
    }
    shard.run(10, 10, 0);
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    List<Doubt> doubts = new ArrayList<>();
    shard.reportAs(
        report -> {
          doubts.addAll(report.doubts());
          return report;
        });
    shard.run(20, 30, 0);

    assertThat(doubts).isEmpty();
    assertThat(shard.verdict(CELLS, 20).isAllClear()).isTrue();
  }
}
