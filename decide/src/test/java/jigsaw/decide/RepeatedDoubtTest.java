package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An agent goes off with no fix. Its last fix is 4 m ahead of its top speed, so only the one before
 * keeps the cell out of its reach until 20 s.
 */
class RepeatedDoubtTest {
  private final ScriptedShard shard = new ScriptedShard(agent("noisy", 133));

  @BeforeEach
  void clearByTheEarlierFix() {
    shard.record(0, Event.position(at(9), lat(0), lon(133)));
    shard.run(10, 10, 0);
    shard.record(0, Event.position(at(11), lat(0), lon(109)));
    shard.record(0, Event.off(at(12), 0, 0, at(26)));
    shard.run(20, 20, 0);
    shard.record(0, Event.position(at(26), lat(0), lon(109)));
    shard.run(30, 30, 0);
  }

  @Test
  void aRefoldOfTheWholeLogLeavesTheClear() {
    shard.refill();
    shard.run(40, 40, 0);

    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
  }

  @Test
  void soDoesAPlaceThatIsAddedToAnotherRule() {
    PlaceSpec added = new PlaceSpec("added", Field.square(9000, 0, 20), 100);
    Mission stated =
        Edits.withRule(
            shard.mission(),
            ZONES,
            rule -> rule.withPlaces(List.of(rule.places().get(0), rule.places().get(1), added)));
    shard.follow(Amendment.apply(shard.mission(), stated, at(30)));
    shard.run(40, 40, 0);

    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
  }
}
