package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.CELLS;
import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import org.junit.jupiter.api.Test;

/** A robot's agent may run on for a while after the order that gives it a new log. */
class ReplacedLogTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));

  @Test
  void thatBreaksNoLimit() {
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(10)));
    shard.record(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(0, Event.position(at(15), lat(0), lon(0)));
    shard.decide(24);

    assertThat(shard.feed()).noneMatch(record -> record.broke() != null);
  }

  @Test
  void unlessItsNewLogHasBeenRetiredToo() {
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(10)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.record(0, Event.position(at(25), lat(0), lon(0)));
    shard.decide(34);

    assertThat(shard.feed()).anyMatch(record -> record.broke() == Limit.RETIRED);
  }

  @Test
  void aCollectThatTheNewLogHasKeptFromBeforeItPutsThatTimeInQuestion() {
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(30)));
    shard.seal(10, 0);
    shard.run(10, 30, 1);
    assertThat(shard.verdict(ScriptedShard.SITES, 20).isAllClear()).isTrue();
    shard.record(2, Event.collect(at(21), lat(0), lon(0), "a", "near"));
    shard.run(40, 40, 1, 2);

    assertThat(shard.verdict(ScriptedShard.SITES, 20).isAllClear()).isFalse();
  }

  @Test
  void andAClearThatItBreaksIsMarked() {
    Fix far = new Fix(at(10), lat(3000), lon(0));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", far, at(10)));
    shard.record(0, Event.position(at(1), lat(3000), lon(0)));
    shard.record(1, Event.position(at(15), lat(0), lon(0)));
    shard.seal(10, 0);
    shard.run(20, 40, 1, 2);
    assertThat(shard.verdict(CELLS, 30).answer()).isEqualTo(Answer.CLEAR);
    shard.record(0, Event.position(at(31), lat(0), lon(0)));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 30).contradicted()).isTrue();
  }
}
