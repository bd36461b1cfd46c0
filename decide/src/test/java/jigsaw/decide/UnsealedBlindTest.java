package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent whose off is sealed until 200 s loses its position at 12 s, and sends no marker. */
class UnsealedBlindTest {
  private static final Event BLIND = Event.blind(at(12), 0, 0, at(13));

  private final ScriptedShard shard = new ScriptedShard(agent("a", 0));

  @BeforeEach
  void goOff() {
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(200)));
    shard.run(10, 10, 0);
  }

  @Test
  void theOffClearsNoCellInItsReach() {
    shard.record(0, BLIND);
    shard.run(20, 50);
    shard.restart();
    shard.run(60, 210);

    assertThat(shard.verdict(CELLS, 20).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 190).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 1, 190).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 190).isAllClear()).isTrue();
  }

  @Test
  void notEvenOneThatItCanReachOnlyLaterInTheSameWindow() {
    ScriptedShard beside = new ScriptedShard(agent("a", 70));
    beside.record(0, Event.off(at(1), lat(0), lon(70), at(200)));
    beside.run(10, 10, 0);
    beside.record(0, BLIND);
    beside.decide(14);
    beside.decide(20);

    assertThat(beside.verdict(CELLS, 10).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void theClearsThatCameBeforeTheBlindWasHeardAreMarked() {
    shard.run(20, 60);
    assertThat(shard.verdict(CELLS, 40).isAllClear()).isTrue();

    shard.record(0, BLIND);
    shard.run(70, 80);

    assertThat(shard.verdict(CELLS, 0).isAllClear()).isTrue();
    assertThat(shard.verdict(CELLS, 40).isAllClear()).isFalse();
  }

  @Test
  void anEarlyReturnEndsTheDoubt() {
    shard.record(0, BLIND);
    shard.run(20, 50);
    shard.record(0, Event.position(at(55), lat(0), lon(0)));
    shard.run(60, 80, 0);

    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 60).isAllClear()).isTrue();
  }
}
