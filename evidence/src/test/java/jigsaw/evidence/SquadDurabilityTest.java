package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.ToAgent.Refused;
import org.junit.jupiter.api.Test;

class SquadDurabilityTest {
  private final TestCluster cluster = new TestCluster(1);
  private final World world = cluster.world;
  private final TestLink link = cluster.connect(0, 0);

  @Test
  void nothingIsAcknowledgedOrReportedWhileTheReceiversSyncIsHeld() {
    cluster.node(0).disk().holdSyncs(2000);
    expectNothingUntilTheHoldEnds();
  }

  @Test
  void nothingIsAcknowledgedOrReportedWhileBothPeersSyncsAreHeld() {
    cluster.node(1).disk().holdSyncs(2000);
    cluster.node(2).disk().holdSyncs(2000);
    expectNothingUntilTheHoldEnds();
  }

  private void expectNothingUntilTheHoldEnds() {
    EventBatch batch = cluster.emission(0, 1, 100);
    link.sendUrgent(batch);
    world.runFor(900);
    link.sendUrgent(batch);
    world.runFor(1000);
    assertThat(link.ackedEvents.isEmpty()).isTrue();
    assertThat(cluster.shard.hasViolation(0)).isFalse();

    cluster.await(() -> link.hasAck(batch) && cluster.shard.hasViolation(0), 500);
    assertThat(cluster.evidence(0, 0)).isEqualTo(batch.events());
  }

  @Test
  void aPausedPeerDoesNotDelayAnUrgentAcknowledgement() {
    cluster.node(1).pause();
    EventBatch batch = cluster.emission(0, 1, 1);
    link.sendUrgent(batch);
    cluster.await(() -> link.hasAck(batch), 15);
  }

  @Test
  void aLostBlockIsSentAgain() {
    world.network().cut(0, 1);
    world.network().cut(0, 2);
    link.sendUrgent(cluster.emission(0, 1, 1));
    link.sendUrgent(cluster.emission(0, 2, 1));
    world.runFor(50);
    world.network().heal();
    cluster.await(() -> link.ackedEvents.containsAll(1, 2), 200);
  }

  @Test
  void slowPeersAreNotBuriedInRepeats() {
    cluster.node(1).disk().holdSyncs(2000);
    cluster.node(2).disk().holdSyncs(2000);
    for (int seq = 1; seq <= 100; seq++) {
      link.sendUrgent(cluster.emission(0, seq, 0));
      world.runFor(10);
    }
    cluster.await(() -> link.ackedEvents.containsAll(1, 100), 1500);
    assertThat(cluster.counter(0, Counters.Name.STREAM_REWINDS)).isZero();
  }

  @Test
  void aBatchIsNotGivenUpWhileItsPeersAnswerEarlierOnes() {
    cluster.store(0, cluster.emission(1, 1, 0));
    world.runFor(100);
    cluster.node(1).disk().syncTime(3_000_000, 3_000_001);
    cluster.node(2).disk().syncTime(3_000_000, 3_000_001);
    link.sendUrgent(cluster.emission(0, 1, 0));
    world.runFor(50);
    link.sendUrgent(cluster.emission(0, 2, 0));
    world.runFor(5000);
    assertThat(link.ackedEvents).isEqualTo(RangeSet.of(1, 1));
    cluster.await(() -> link.ackedEvents.contains(2), 2000);
    assertThat(link.closed).isFalse();
  }

  @Test
  void liveFramesThatComeTogetherShareTheirMessagesToPeers() {
    TestLink other = cluster.connect(1, 0);
    int[] messages = {0};
    world
        .network()
        .dropIf(
            (from, to, topic, _) -> {
              messages[0] += from == 0 && to == 1 && topic.startsWith("squad-") ? 1 : 0;
              return false;
            });
    cluster.node(0).disk().holdSyncs(500);
    for (int seq = 1; seq <= 700; seq++) {
      link.send(TestCluster.positions(0, seq, seq));
      other.send(TestCluster.positions(1, seq, seq));
    }
    cluster.await(
        () -> link.ackedEvents.containsAll(1, 700) && other.ackedEvents.containsAll(1, 700), 2000);
    assertThat(messages[0]).isLessThan(50);
    assertThat(cluster.evidence(2, 1)).isEqualTo(TestCluster.positions(1, 1, 700).events());
  }

  @Test
  void aFailedSyncStopsTheNodeUnacknowledged() {
    cluster.node(0).disk().failNextSync();
    EventBatch batch = cluster.emission(0, 1, 1);
    link.sendUrgent(batch);
    world.runFor(500);
    assertThat(cluster.node(0).up()).isFalse();
    assertThat(link.ackedEvents.isEmpty()).isTrue();

    cluster.store(1, batch);
    assertThat(cluster.evidence(2, 0)).isEqualTo(batch.events());
  }

  @Test
  void aNearlyFullDiskRefusesEvidenceAndTheOthersCarryOn() {
    cluster.node(0).disk().leaveFree(TierStatus.RESERVE_BYTES / 2);
    world.runFor(3000);
    EventBatch batch = cluster.emission(0, 1, 1);
    link.sendUrgent(batch);
    cluster.await(() -> link.closed, 100);
    assertThat(link.refusal).isEqualTo(Refused.Cause.BUSY);
    assertThat(cluster.status(0).diskFull()).isTrue();

    cluster.store(1, batch);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isZero();
    cluster.node(0).disk().mend();
    world.runFor(3000);
    assertThat(cluster.evidence(0, 0)).isEqualTo(batch.events());
  }

  @Test
  void aBlockCountsForNothingOnceItsSenderHasRestarted() {
    world.network().cut(0, 2);
    world.network().cut(1, 2);
    cluster.node(1).disk().holdSyncs(1000);
    link.sendUrgent(cluster.emission(0, 1, 100));
    world.runFor(50);
    cluster.node(0).disk().wipe();
    cluster.node(0).restart();
    world.network().cut(1, 0);
    world.runFor(3000);
    assertThat(cluster.shard.hasViolation(0)).isFalse();

    world.network().heal();
    cluster.await(() -> cluster.shard.hasViolation(0), 5000);
  }

  @Test
  void aRepeatIsNotAcknowledgedOnTheMemoryOfAWipedPeer() {
    cluster.node(2).crash();
    EventBatch batch = cluster.emission(0, 1, 1);
    cluster.store(0, batch);
    cluster.node(1).disk().wipe();
    link.sendUrgent(batch);
    world.runFor(2000);
    assertThat(link.ackedEvents.isEmpty()).isTrue();

    cluster.node(1).restart();
    cluster.await(() -> link.hasAck(batch), 2500);
  }

  @Test
  void piecesThatOnlyADeadReceiverHadTogetherAreJoinedAtOnce() {
    world.network().dropIf((from, to, topic, message) -> from == 0 && to != 1);
    EventBatch first = cluster.emission(0, 1, 60);
    link.sendUrgent(first);
    cluster.await(() -> link.hasAck(first), 15);
    world.network().dropIf((from, to, topic, message) -> from == 0 && to != 2);
    EventBatch second = cluster.emission(0, 2, 60);
    link.sendUrgent(second);
    cluster.await(() -> link.hasAck(second), 15);
    cluster.node(0).crash();

    cluster.await(() -> cluster.shard.hasViolation(0), 250);
  }

  @Test
  void anEmissionResentSevenHoursAndARestartLaterCountsOnce() {
    EventBatch batch = cluster.emission(0, 1, 60);
    cluster.store(0, batch);
    world.runFor(11_000);
    for (int node = 0; node < 3; node++) {
      cluster.node(node).stepClock(7 * 3_600_000);
      cluster.node(node).restart();
    }
    world.runFor(1000);

    cluster.store(1, batch);
    world.runFor(1000);
    assertThat(cluster.shard.hasViolation(0)).isFalse();
    assertThat(cluster.evidence(2, 0)).isEqualTo(batch.events());
  }
}
