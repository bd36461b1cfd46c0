package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing excuses an agent once the cluster holds evidence against the exemption. */
class OutdatedExemptionTest {
  @Test
  void aFormerReplicasViewDoesNotExemptionAnAgentThatWasCarriedAwayAndSealed() {
    ScriptedShard shard = new ScriptedShard(agent("a", 20_000));
    shard.run(10, 10, 0);
    shard.takeOver();
    shard.record(0, Event.position(at(15), lat(0), lon(0)));
    shard.run(20, 20, 0);
    shard.decide(33);

    assertThat(shard.verdict(SITES, 20).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(SITES, 1, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  /** Each fix is within reach of the last sealed one, so the agent never strays. */
  @Test
  void norOneThatOutranItsSpeedLittleByLittle() {
    ScriptedShard shard = new ScriptedShard(Edits.harmless("a", 450));
    shard.run(10, 10, 0);
    shard.takeOver();
    for (int step = 1; step <= 31; step++) {
      shard.record(0, Event.position(at(10 * step + 9), lat(0), lon(450 - 14 * step)));
      shard.run(10 * step + 10, 10 * step + 10, 0);
    }
    shard.decide(333);

    assertThat(shard.verdict(CELLS, 320).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkerThatCountsMoreEventsEndsAnOff(boolean returned) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.run(10, 10, 0);
    if (returned) {
      shard.recordOnly(0, Event.position(at(15), lat(0), lon(0)));
    }
    shard.run(20, 20, 0);

    assertThat(shard.verdict(SITES, 10).answer())
        .isEqualTo(returned ? Answer.UNKNOWN : Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkerWithAWrongDigestProvesNoStay(boolean aheadOfItsEvent) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.recordOnly(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(1, Event.position(at(15), lat(0), lon(0)));
    if (aheadOfItsEvent) {
      shard.sealWrongly(20, 0);
    }
    shard.deliver(0, 1);
    shard.sealWrongly(20, 0);
    shard.run(20, 20, 1);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void aBlindEndsAnOffSoItsDoubtSpreads(int rule) {
    ScriptedShard shard = new ScriptedShard(agent("a", 280));
    shard.record(0, Event.off(at(1), lat(0), lon(280), at(130)));
    shard.record(0, Event.blind(at(10), 0, 0, at(130)));
    shard.record(0, Event.position(at(130), lat(0), lon(280)));
    shard.run(140, 140, 0);

    assertThat(shard.verdict(rule, 10).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(rule, 50).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(rule, 1, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void andSoDoesItsReachIfItThenFallsSilent() {
    ScriptedShard shard = new ScriptedShard(agent("a", 280));
    shard.record(0, Event.off(at(1), lat(0), lon(280), at(3600)));
    shard.record(0, Event.blind(at(10), 0, 0, at(11)));
    shard.run(20, 20, 0);
    shard.decide(63);

    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 50).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES})
  void underFleetScopeTheRosterExemptionsNoBlind(int rule) {
    ScriptedShard shard =
        new ScriptedShard(
            Edits.withRule(Edits.endless(Edits.harmless("a", 0)), rule, Edits::ofFleet));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(9), Concerns.POSITION));
    shard.record(0, Event.blind(at(11), lat(0), lon(0), at(19)));
    shard.run(10, 20, 0);

    assertThat(shard.verdict(rule, 0).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(rule, 10).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void aBlindThatLastsBeyondAChangeHidesWhatTheNewLimitsAllow(int rule) {
    ScriptedShard shard = new ScriptedShard(Edits.harmless("a", 150));
    shard.record(0, Event.blind(at(1), lat(0), lon(150), at(100)));
    shard.record(0, Event.position(at(2), lat(0), lon(150)));
    shard.run(10, 10, 0);
    shard.follow(
        Amendment.apply(
            shard.mission(), shard.mission().withAgents(List.of(agent("a", 150))), at(20)));
    shard.run(20, 130, 0);

    assertThat(shard.verdict(rule, 0).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(rule, 50).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(rule, 120).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void andSoDoesALateOneThatOnlyAFixAfterTheChangePlaces() {
    ScriptedShard shard = new ScriptedShard(Edits.harmless("a", 0));
    shard.record(0, Event.position(at(0), lat(0), lon(0)));
    shard.run(10, 10, 0);
    shard.follow(
        Amendment.apply(
            shard.mission(), shard.mission().withAgents(List.of(agent("a", 0))), at(20)));
    shard.record(0, Event.position(at(19), lat(0), lon(0)));
    shard.run(20, 50, 0);
    Event away = Event.position(at(59), lat(0), lon(300));
    shard.record(0, away);
    shard.record(
        0, Objects.requireNonNull(LateRecord.holding(Event.blind(at(1), 0, 0, at(5)), away)));
    shard.decide(60);

    assertThat(shard.verdict(ScriptedShard.CELLS, 0).isAllClear()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 45})
  void butNoneHidesItBeforeTheChange(int untilS) {
    ScriptedShard shard = new ScriptedShard(Edits.harmless("a", 150));
    shard.follow(
        Amendment.apply(
            shard.mission(), shard.mission().withAgents(List.of(agent("a", 150))), at(40)));
    shard.record(0, Event.blind(at(1), lat(0), lon(150), at(untilS)));
    shard.record(0, Event.position(at(25), lat(0), lon(150)));
    shard.run(30, 30, 0);

    assertThat(shard.verdict(ScriptedShard.CELLS, 20).isAllClear()).isTrue();
  }
}
