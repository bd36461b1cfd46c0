package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.SITES;
import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The agent has flown on since the upgrade, and its last fix is not sealed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseThatAnEarlierReleaseJoined(boolean sealed) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().decideAs(4);
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(2)));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(86_400)));
    if (sealed) {
      shard.seal(10, 0);
    }
    shard.decide(13);
    shard.decider().decideAs(Decider.VERSION);
    shard.seal(20, 0);
    shard.record(0, Event.position(at(21), lat(0), lon(0)));
    shard.decide(33);
    shard.decide(34);
    shard.follow(Amendment.end(shard.mission(), "a", at(30), true));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void alsoIfTheAgentWasLostBeforeTheUpgrade() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().decideAs(4);
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(2)));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(86_400)));
    shard.run(10, 10, 0);
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.decide(53);
    shard.decider().decideAs(Decider.VERSION);
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void andIfItsEndIsDatedBeforeItsLastMarker() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().decideAs(4);
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(20)));
    shard.record(0, Event.blind(at(10), 0, 0, at(86_400)));
    shard.run(20, 40, 0);
    shard.decider().decideAs(Decider.VERSION);
    shard.follow(Amendment.end(shard.mission(), "a", at(30), true));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, Decider.VERSION})
  void oneThatBeganAfterTheServiceKeepsItsOwnEnd(int joinedBy) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().decideAs(joinedBy);
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(86_400)));
    shard.record(0, Event.blind(at(15), lat(0), lon(0), at(100)));
    shard.run(20, 20, 0);
    shard.decider().decideAs(Decider.VERSION);
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 90).answer()).isEqualTo(Answer.UNKNOWN);
    if (joinedBy == Decider.VERSION) {
      assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
    }
  }
}
