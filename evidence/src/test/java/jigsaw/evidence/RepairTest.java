package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.core.verdict.Answer;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import jigsaw.wire.Membership;
import jigsaw.wire.agent.ToAgent.Refused;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private final TestCluster cluster = new TestCluster(3);
  private final World world = cluster.world;
  private final EventBatch log = TestCluster.positions(0, 1, 30_000);

  private void expectWholeLogOn(int node) {
    assertThat(cluster.evidence(node, 0)).isEqualTo(log.events());
    assertThat(cluster.status(node).squads()).allMatch(squad -> squad.copies() == 3);
  }

  @Test
  void aPeerWhoseDiskHangsIsLeftBehindAndCatchesUpLater() {
    cluster.node(2).disk().holdSyncs(20_000);
    cluster.store(0, TestCluster.positions(0, 1, 600_000));

    cluster.world.runFor(30_000);
    assertThat(cluster.counter(0, Counters.Name.BATCHES_LEFT_TO_REPAIR)).isPositive();
    assertThat(cluster.counter(0, Counters.Name.STREAM_REWINDS)).isZero();
    assertThat(cluster.counter(2, Counters.Name.EVENTS_DURABLE)).isEqualTo(600_000);
  }

  @Test
  void anEmptyDiskIsFilledAndSealsAgain() {
    cluster.store(0, log);
    world.runFor(TestCluster.WINDOW_MS);
    cluster.connect(0, 0).send(cluster.firstMarker(0, log.events()));
    world.runFor(200);
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();
    world.runFor(1500);
    expectWholeLogOn(2);

    cluster.node(0).crash();
    world.network().isolate(1);
    world.network().heal(1, 2);
    world.network().heal(2, 1);
    cluster.shard.forgetStreams();
    for (int agent = 1; agent < TestCluster.AGENTS; agent++) {
      cluster.connect(agent, 2).send(cluster.firstMarker(agent, List.of()));
    }
    cluster.await(() -> cluster.shard.firstWindowAnswer() == Answer.CLEAR, 2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 2000})
  void anEmptyDiskIsFilledHoweverSlowTheLink(int bytesPerSecond) {
    long before = cluster.counter(0, Counters.Name.BYTES_TO_PEERS);
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      cluster.store(0, TestCluster.positions(agent, 1, 8000));
    }
    long oneCopyBytes = (cluster.counter(0, Counters.Name.BYTES_TO_PEERS) - before) / 2;
    world.runFor(1000);
    world.network().throttle(2, bytesPerSecond);
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();

    world.runFor(5000 + 2000 * oneCopyBytes / bytesPerSecond);

    assertThat(cluster.counter(2, Counters.Name.EVENTS_DURABLE)).isEqualTo(32_000);
  }

  @Test
  void aLongLogComesAsStoredBlocksAlsoThroughAPowerLoss() {
    EventBatch month = TestCluster.positions(0, 1, 400_000);
    long before = cluster.counter(0, Counters.Name.BYTES_TO_PEERS);
    cluster.store(0, month);
    long oneCopyBytes = (cluster.counter(0, Counters.Name.BYTES_TO_PEERS) - before) / 2;
    world.runFor(6000);
    // A start turns the journal into a segment.
    cluster.node(0).restart();
    cluster.node(1).restart();
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();
    cluster.await(
        () ->
            cluster.node(2).host().disk("stripe-0").list().stream()
                .anyMatch(name -> name.startsWith("index-")),
        5000);
    cluster.node(2).crash();
    cluster.node(2).restart();
    world.runFor(5000);

    assertThat(
            cluster.counter(0, Counters.Name.BYTES_TO_PEERS)
                + cluster.counter(1, Counters.Name.BYTES_TO_PEERS))
        .isLessThan(oneCopyBytes / 2);
    assertThat(cluster.evidence(2, 0)).isEqualTo(month.events());
  }

  @Test
  void aReplicaThatFoldsTakesStoredBlocksToo() {
    EventBatch month = TestCluster.positions(0, 1, 400_000);
    long before = cluster.counter(0, Counters.Name.BYTES_TO_PEERS);
    cluster.store(0, month);
    long oneCopyBytes = (cluster.counter(0, Counters.Name.BYTES_TO_PEERS) - before) / 2;
    world.runFor(6000);
    cluster.node(0).restart();
    cluster.node(1).restart();
    world.network().dropIf((_, to, topic, _) -> to == 2 && topic.startsWith("squad-bulk"));
    cluster.emptyDisks(2);
    world.runFor(6000);
    cluster.node(0).crash();
    world.network().cut(1, TestCluster.SHARD_MEMBERS.getFirst());
    cluster.connect(1, 1).sendUrgent(cluster.emission(1, 1, 1));
    cluster.await(() -> cluster.counter(2, Counters.Name.TAKEOVERS) > 0, 3000);
    world.runFor(200);

    long sentBefore = cluster.counter(1, Counters.Name.BYTES_TO_PEERS);
    world.network().dropIf((_, _, _, _) -> false);
    cluster.await(() -> cluster.counter(2, Counters.Name.EVENTS_REPAIRED) >= 400_000, 5000);

    assertThat(cluster.counter(1, Counters.Name.BYTES_TO_PEERS) - sentBefore)
        .isLessThan(oneCopyBytes / 2);
  }

  @Test
  void aLostAnswerIsAskedForAgain() {
    cluster.store(0, log);
    world.network().dropIf((_, to, topic, _) -> to == 2 && topic.startsWith("squad-bulk"));
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();
    world.runFor(5000);

    world.network().dropIf((_, _, _, _) -> false);
    world.runFor(3500);

    expectWholeLogOn(2);
  }

  @Test
  void aReplicaIsNotReconciledWhileItKnowsFewerAgentsThanItsPeers() {
    cluster.node(2).disk().wipe();
    cluster.restartWithoutLastAgent(2);
    world.runFor(1500);
    assertThat(cluster.status(2).squads())
        .extracting(SquadStatus::reconciled)
        .containsExactly(true, false);
  }

  @Test
  void anOldDiskAnswersNoQueryUntilItHasHeardBothPeers() {
    cluster.store(0, log.slice(1, 10_000));
    world.runFor(6000);
    Drive.Image old = cluster.node(1).disk().image();
    cluster.node(2).crash();
    cluster.store(0, log.slice(10_001, 30_000));
    cluster.node(0).pause();
    cluster.node(1).disk().restore(old);
    cluster.node(1).restart();
    cluster.node(2).restart();
    world.runFor(3000);
    assertThat(cluster.page(1, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);
    assertThat(cluster.page(2, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);

    cluster.node(0).resume();
    world.runFor(2000);
    expectWholeLogOn(1);
  }

  @Test
  void aLaggingReplicaLeavesNoAcknowledgedEventOutOfItsAnswer() {
    world.network().cut(0, 2);
    EventBatch batch = cluster.emission(0, 1, 1);
    TestLink link = cluster.connect(0, 0);
    link.sendUrgent(batch);
    cluster.await(() -> link.hasAck(batch), 15);
    cluster.node(0).crash();
    assertThat(cluster.evidence(2, 0)).isEqualTo(batch.events());
  }

  @Test
  void twoReplicasThatMissedAReplacementDoNotSayThatTheLogEnds() {
    cluster.store(0, log.slice(1, 10));
    world.runFor(500);
    cluster.step(squad -> squad.begin(1, TestCluster.SPARE));
    cluster.awaitCaughtUp();
    cluster.step(Membership::advance);
    cluster.awaitCaughtUp();
    List<Integer> told = List.of(0, TestCluster.SPARE);
    world
        .network()
        .dropIf(
            (from, to, topic, message) ->
                topic.startsWith("squad-") && told.contains(from) != told.contains(to));
    cluster.step(Membership::advance, told);
    world.runFor(200);
    cluster.store(0, log.slice(11, 20));
    assertThat(cluster.page(2, 0, 11)).isInstanceOf(EvidencePage.Unavailable.class);
    assertThat(cluster.page(1, 0, 11)).isInstanceOf(EvidencePage.Unavailable.class);

    world.network().dropIf((from, to, topic, message) -> false);
    cluster.tell(2);
    world.runFor(2000);
    assertThat(cluster.evidence(2, 0)).isEqualTo(log.slice(1, 20).events());
  }

  @Test
  void aRestartedPeerAnswersNoRollCallBeforeItHasConfirmedItsDisk() {
    world.network().dropIf((from, to, topic, message) -> to == 2);
    // Only its newest events can be confirmed without the replay stream.
    EventBatch batch = TestCluster.positions(0, 1, 100);
    cluster.store(0, batch);
    cluster.node(0).restart();
    cluster.node(1).restart();
    world.network().dropIf((from, to, topic, message) -> topic.startsWith("squad-replay"));
    assertThat(cluster.page(2, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);

    world.network().dropIf((from, to, topic, message) -> false);
    world.runFor(3000);
    assertThat(cluster.evidence(2, 0)).isEqualTo(batch.events());
  }

  @Test
  void aDamagedDiskIsRepaired() {
    cluster.store(0, log);
    world.runFor(6000);
    cluster.node(1).restart();
    world.runFor(2000);
    cluster.node(1).crash();
    for (int flips = 0; flips < 20; flips++) {
      cluster.node(1).disk().flipBit();
    }
    cluster.node(1).restart();
    world.runFor(2000);
    // A read may be what finds the damage.
    for (long seq = 1; seq <= log.lastSeq(); seq += 100) {
      cluster.page(1, 0, seq);
      world.runFor(50);
    }
    assertThat(cluster.counter(1, Counters.Name.EVENTS_REPAIRED)).isPositive();
    expectWholeLogOn(1);
  }

  @Test
  void aRestartConfirmsOnlyWhatIsNewerThanTheCheckpoint() {
    cluster.store(0, log.slice(1, 29_900));
    world.runFor(6000);
    cluster.store(0, log.slice(29_901, 30_000));
    for (int node = 0; node < 3; node++) {
      cluster.node(node).restart();
    }
    world.runFor(1000);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isLessThanOrEqualTo(100);
    expectWholeLogOn(0);
  }

  @Test
  void aSpareThatGainsTheSquadIsFilled() {
    cluster.store(0, log.slice(1, 20_000));
    cluster.node(0).crash();
    world.runFor(1500);
    assertThat(cluster.status(1).squads()).allMatch(squad -> squad.copies() == 2);

    cluster.move(0, TestCluster.SPARE);
    world.runFor(100);
    cluster.store(TestCluster.SPARE, log.slice(20_001, 30_000));
    world.runFor(2500);
    expectWholeLogOn(TestCluster.SPARE);
  }

  @Test
  void aNodeThatLosesTheSquadSendsItsAgentsAway() {
    TestLink link = cluster.connect(0, 0);
    cluster.move(0, TestCluster.SPARE);
    assertThat(link.refusal).isEqualTo(Refused.Cause.BUSY);
    TestLink again = cluster.dial(0, 0);
    cluster.await(() -> again.closed, 100);
    assertThat(again.refusal).isEqualTo(Refused.Cause.WRONG_NODE);
    assertThat(cluster.status(0).squads()).isEmpty();
  }
}
