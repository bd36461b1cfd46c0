package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard has joined two blinds of one agent when it hears that its service ended after both. */
class JoinedDoubtTest {
  @ParameterizedTest
  @CsvSource({"10, false", "30, true"})
  void theyEndWithTheService(long leavesS, boolean lost) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(2)));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(86_400)));
    shard.seal(20, 0);
    if (lost) {
      shard.record(0, Event.position(at(21), lat(0), lon(0)));
    }
    shard.decide(33);
    shard.decide(34);
    shard.follow(Amendment.end(shard.mission(), "a", at(leavesS), lost));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void oneThatBeganAfterTheServiceKeepsItsOwnEnd() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(86_400)));
    shard.record(0, Event.blind(at(15), lat(0), lon(0), at(100)));
    shard.run(20, 20, 0);
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 90).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }
}
