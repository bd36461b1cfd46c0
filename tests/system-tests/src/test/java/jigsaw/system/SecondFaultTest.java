package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.consensus.Group;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.log.RangeSet;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.Pairs;
import jigsaw.shard.answer.MissionStatus;
import org.junit.jupiter.api.Test;

/** What goes on with one thing broken when a second comes, on whole nodes in virtual time. */
@BeforeAndAfterFinalize
class SecondFaultTest {
  private final SimulatedOperations cluster = new SimulatedOperations(5);

  @Test
  void besideADeadNodeTheOtherTwoLoseTheirDisksInTurnWithNoOperator() {
    cluster.world.runFor(3000);
    cluster.world.machine(2).crash();
    cluster.world.runFor(5000);
    assertThat(holdsAll(0)).isFalse();
    cluster.world.runFor(10_000);
    for (int node : List.of(1, 0)) {
      assertThat(holdsAll(0) && holdsAll(1)).isTrue();
      cluster.world.machine(node).disk().wipe();
      restart(node);
      cluster.await(() -> cluster.node(node).awaited().isEmpty());
      expectVerdictsOn(node);
      expectAllEvidenceOn(node);
    }
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));

    restart(2);
    cluster.await(() -> cluster.node(2).awaited().isEmpty());
    cluster.world.runFor(3000);
    cluster.world.machine(0).crash();
    expectVerdictsOn(2);
    expectAllEvidenceOn(2);
  }

  @Test
  void withoutTheControlGroupAShardTakesBackAMemberAndChangesItsLeader() {
    stopControlGroup();
    restart(1);
    cluster.await(() -> shardAt(1).serving());
    for (int leader : List.of(0, 1, 2)) {
      for (int tries = 0; tries < 20 && !shardAt(leader).leading(); tries++) {
        IntStream.range(0, 3).forEach(node -> shardAt(node).handOver());
        cluster.world.runUntil(() -> shardAt(leader).leading(), 400);
      }
      assertThat(shardAt(leader).leading()).isTrue();
      expectVerdictsOn(0);
    }
  }

  @Test
  void withoutTheControlGroupTwoReplicasGiveAllEvidence() {
    stopControlGroup();
    cluster.world.machine(2).crash();
    cluster.world.runFor(2000);
    expectAllEvidenceOn(0);
  }

  private void stopControlGroup() {
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-control"));
    cluster.world.runFor(1000);
  }

  private void restart(int node) {
    cluster.world.machine(node).restart();
    cluster.world.runFor(100);
  }

  private Group shardAt(int node) {
    return cluster.node(node).missionTier().groups().getFirst();
  }

  private boolean holdsAll(int index) {
    Node node = cluster.node(index);
    return Pairs.holdsAllWithout(
            index,
            node.control().current().placement(),
            node.groupStatuses(),
            cluster.await(node.squads().status()).squads())
        .getOrDefault(2, false);
  }

  private void expectVerdictsOn(int node) {
    MissionStatus status = cluster.statusAfterWindow(node);
    assertThat(status.blockers()).isEmpty();
    assertThat(status.shards())
        .allMatch(shard -> shard.available() && shard.timeMs() > cluster.world.wallMs() - 3000);
  }

  private void expectAllEvidenceOn(int node) {
    for (int agent = 0; agent < cluster.mission.agents().size(); agent++) {
      RangeSet acknowledged = cluster.acknowledgedOf(agent).copy();
      assertThat(acknowledged.size()).isGreaterThan(10);
      assertThat(acknowledged.minus(cluster.stored(node, agent))).isEqualTo(new RangeSet());
    }
  }
}
