package jigsaw.squad;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class ReportingTest {
  private final TestCluster cluster = new TestCluster(4);
  private final World world = cluster.world;
  private final StandInShard shard = cluster.shard;

  private void markFirstWindow(int agent, List<Event> events) {
    TestLink link = cluster.connect(agent, 1);
    link.send(cluster.firstMarker(agent, events));
    cluster.await(() -> !link.ackedWindows.isEmpty(), 200);
  }

  @Test
  void urgentPiecesOfTwoSquadsBecomeAViolationWithoutWaitingForATimer() {
    TestLink one = cluster.connect(0, 0);
    TestLink other = cluster.connect(2, 1);
    one.sendUrgent(cluster.emission(0, 1, 50));
    other.sendUrgent(cluster.emission(2, 1, 50));
    cluster.await(() -> shard.hasViolation(0), 15);
    assertThat(shard.feed.getFirst().events())
        .containsExactlyInAnyOrder(new EventRange(0, 1, 1), new EventRange(2, 1, 1));
  }

  @Test
  void aPieceThatIsNotUrgentLeavesWithinTheBound() {
    cluster.connect(0, 0).send(cluster.emission(0, 1, 100));
    cluster.await(() -> shard.hasViolation(0), 250);
  }

  @Test
  void anAgentInAZoneNearItsBudgetIsTold() {
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 95));
    cluster.await(() -> link.hotRules == 1, 500);
  }

  @Test
  void reportsFindANewLeader() {
    shard.elect(5);
    cluster.node(4).crash();
    cluster.store(0, cluster.emission(0, 1, 100));
    cluster.await(() -> shard.hasViolation(0), 500);
  }

  @Test
  void stateThatWasNeverCommittedSurvivesInTheCheckpointAndPrecedesCoverage() {
    world.network().isolate(4);
    EventBatch piece = cluster.emission(0, 1, 100);
    cluster.store(0, piece);
    world.runFor(TestCluster.WINDOW_MS);
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      markFirstWindow(agent, agent == 0 ? piece.events() : List.of());
    }
    world.runFor(6000);
    for (int node = 0; node < 3; node++) {
      cluster.node(node).restart();
    }
    world.network().heal();
    world.checkAlways(() -> assertThat(shard.firstWindowAnswer()).isNotEqualTo(Answer.CLEAR));

    cluster.await(() -> shard.hasViolation(0), 2000);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isZero();
  }

  @Test
  void aStreamThatTheShardHasForgottenIsReopenedWithAllCoverage() {
    world.runFor(TestCluster.WINDOW_MS);
    markFirstWindow(0, List.of());
    markFirstWindow(2, List.of());
    world.runFor(500);
    shard.forgetStreams();
    markFirstWindow(1, List.of());
    markFirstWindow(3, List.of());
    cluster.await(() -> shard.firstWindowAnswer() == Answer.CLEAR, 1000);
  }

  @Test
  void aBacklogDoesNotHoldUpLiveEvidenceOfTheSameAgent() {
    EventBatch backlog = TestCluster.positions(0, 1, 200_000);
    TestLink link = cluster.connect(0, 0);
    link.replay(backlog);
    cluster.await(() -> link.ackedEvents.contains(10_000), 1000);
    link.sendUrgent(cluster.emission(0, 200_001, 100));
    cluster.await(() -> shard.hasViolation(0), 15);
    assertThat(link.hasAck(backlog)).isFalse();
    cluster.await(() -> link.hasAck(backlog), 2000);
  }
}
