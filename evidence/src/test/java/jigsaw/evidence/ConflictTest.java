package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

class ConflictTest {
  private final TestCluster cluster = new TestCluster(2);
  private final World world = cluster.world;

  @Test
  void aCounterThatRestartsIsNeverAcknowledgedAsADuplicate() {
    EventBatch original = TestCluster.positions(0, 1, 100);
    cluster.store(0, original);
    world.runFor(100);

    TestLink rebooted = cluster.connect(0, 1);
    rebooted.sendUrgent(cluster.emission(0, 1, 5));
    world.runFor(500);

    assertThat(rebooted.ackedEvents.isEmpty()).isTrue();
    assertThat(rebooted.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isTrue();
    for (int node = 0; node < 3; node++) {
      cluster.node(node).restart();
    }
    world.runFor(2000);
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.problems(node, 0)).containsExactly(AgentProblem.Cause.CONFLICT);
      assertThat(cluster.evidence(node, 0)).isEqualTo(original.events());
    }
  }

  @Test
  void onlyTheContradictedPartOfABatchIsRefused() {
    cluster.store(0, cluster.emission(0, 3, 5));
    TestLink link = cluster.connect(0, 0);
    link.send(TestCluster.positions(0, 1, 5));
    world.runFor(200);
    assertThat(link.ackedEvents).hasToString("[1-2,4-5]");
    assertThat(link.rejects.getFirst().events()).hasToString("[3-3]");
  }

  @Test
  void anAccountThatIsNotDurableGivesWayToTheDurableOne() {
    TestLink clone = cluster.connect(0, 2);
    world.network().dropIf((from, to, topic, message) -> from == 2 || to == 2);
    clone.sendUrgent(cluster.emission(0, 1, 100));
    EventBatch durable = cluster.emission(0, 1, 5);
    cluster.store(0, durable);
    world.network().dropIf((from, to, topic, message) -> false);
    world.runFor(1000);

    assertThat(clone.ackedEvents.isEmpty()).isTrue();
    assertThat(clone.rejectCauses()).contains(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.evidence(2, 0)).isEqualTo(durable.events());
    assertThat(cluster.shard.hasViolation(0)).isFalse();
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isTrue();
  }

  @Test
  void aSecondAccountOfAWindowIsRefused() {
    world.runFor(TestCluster.WINDOW_MS);
    TestLink first = cluster.connect(0, 0);
    first.send(cluster.firstMarker(0, List.of()));
    cluster.await(() -> !first.ackedWindows.isEmpty(), 200);

    TestLink second = cluster.connect(0, 1);
    second.send(cluster.firstMarker(0, TestCluster.positions(0, 1, 3).events()));
    world.runFor(500);
    assertThat(second.ackedWindows.isEmpty()).isTrue();
    assertThat(second.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isTrue();
  }
}
