package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window from before a theft is Clear only because of a fix from after it. */
class StolenFixTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 200), agent("b", 0));

  @BeforeEach
  void goBlind() {
    shard.record(0, Event.position(at(9), lat(0), lon(200)));
    shard.run(10, 10, 0, 1);
    shard.record(0, Event.blind(at(10), lat(0), lon(200), at(41)));
  }

  @Test
  void revokingTheKeyMarksThatClearAndNoEarlierOne() {
    clearByALaterFix();
    shard.restart();

    revokeFrom(40);

    assertThat(shard.verdict(ZONES, 30).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 30).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.REVOKED_KEY);
    assertThat(shard.verdict(ZONES, 0).isAllClear()).isTrue();
  }

  @Test
  void aTheftAfterTheFixWasSealedMarksNothing() {
    clearByALaterFix();

    revokeFrom(50);

    assertThat(shard.verdict(ZONES, 30).isAllClear()).isTrue();
  }

  @Test
  void aWindowThatAwaitedAnotherAgentNeverBecomesClear() {
    shard.run(20, 40, 0);
    sealTheLaterFix(0);

    revokeFrom(40);
    shard.seal(20, 1);
    shard.seal(30, 1);
    shard.seal(40, 1);
    shard.decide(80);

    assertThat(shard.verdict(ZONES, 30).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(ZONES, 30).settled()).isTrue();
  }

  @Test
  void norDoesOneWhoseOtherDoubtIsClosedLater() {
    shard.run(20, 30, 0, 1);
    shard.record(1, Event.blind(at(31), lat(0), lon(0), at(32), Concerns.EMIT));
    shard.run(40, 40, 0, 1);
    sealTheLaterFix(0, 1);

    revokeFrom(40);
    shard.record(
        1,
        new RecoveredSpan(at(31), at(32), Concerns.EMIT)
            .at(Event.position(at(51), lat(0), lon(0))));
    shard.seal(60, 1);
    shard.decide(80);

    assertThat(shard.verdict(ZONES, 30).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(ZONES, 30).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.REVOKED_KEY);
  }

  private void clearByALaterFix() {
    shard.run(20, 40, 0, 1);
    assertThat(shard.verdict(ZONES, 30).answer()).isEqualTo(Answer.UNKNOWN);
    sealTheLaterFix(0, 1);
    assertThat(shard.verdict(ZONES, 30).isAllClear()).isTrue();
  }

  private void sealTheLaterFix(int... agents) {
    shard.record(0, Event.position(at(41), lat(0), lon(200)));
    shard.run(50, 50, agents);
  }

  private void revokeFrom(long seconds) {
    shard.follow(new KeyTheft(0, at(seconds)).amend(shard.mission()));
    shard.run(60, 70);
  }
}
