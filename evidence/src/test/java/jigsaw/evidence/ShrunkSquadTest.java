package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.host.sim.World;
import jigsaw.wire.Membership;
import org.junit.jupiter.api.Test;

/** Node 1 loses its disk while node 2 is silent. The tests take the control group's steps. */
class ShrunkSquadTest {
  private final TestCluster cluster = new TestCluster(3);
  private final World world = cluster.world;
  private final EventBatch log = TestCluster.positions(0, 1, 1000);

  @Test
  void eachOfAPairIsFilledFromTheOtherAlone() {
    cluster.store(0, log);
    cluster.node(2).crash();
    cluster.step(squad -> squad.shrink(2), List.of(0, 1));
    for (int node : List.of(1, 0)) {
      world.runFor(2000);
      assertThat(cluster.status(1 - node).squads()).allMatch(SquadStatus::vouches);
      wipe(node);
      assertThat(cluster.evidence(node, 0)).isEqualTo(log.events());
    }
  }

  @Test
  void aReplicaThatHadNotCaughtUpWithItsPartnerIsNotEnough() {
    world.network().isolate(0);
    cluster.store(1, log);
    cluster.node(2).crash();
    cluster.step(squad -> squad.shrink(2), List.of(0, 1));
    cluster.node(1).crash();
    world.network().heal();
    wipe(1);
    assertThat(cluster.status(0).squads()).noneMatch(SquadStatus::vouches);
    assertThat(cluster.page(1, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);

    cluster.step(Membership::grow, List.of(0, 1));
    cluster.node(2).restart();
    world.runFor(3000);
    assertThat(cluster.evidence(1, 0)).isEqualTo(log.events());
  }

  /** Node 0 misses the epochs in which 2 has its vote back, and loses it again. */
  @Test
  void norIsOneThatHeldEverythingInAnEarlierAbsence() {
    cluster.step(squad -> squad.shrink(2));
    world.runFor(2000);
    world.network().isolate(0);
    cluster.step(Membership::grow, List.of(1, 2));
    world.runFor(1000);
    cluster.store(1, log);
    cluster.node(2).crash();
    cluster.node(1).crash();
    cluster.step(squad -> squad.shrink(2), List.of(0));
    world.network().heal();
    wipe(1);
    assertThat(cluster.page(1, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);
  }

  @Test
  void aMoveFromTheDeadNodeEndsThoughASurvivorRestartsAsItBegins() {
    cluster.store(0, log);
    cluster.node(2).crash();
    cluster.step(squad -> squad.shrink(2), List.of(0, 1));
    world.runFor(2000);
    cluster.node(1).crash();
    cluster.step(squad -> squad.begin(2, TestCluster.SPARE), List.of(0, TestCluster.SPARE));
    wipe(1);
    cluster.finishMove();
    world.runFor(2000);
    assertThat(cluster.evidence(TestCluster.SPARE, 0)).isEqualTo(log.events());
  }

  private void wipe(int node) {
    cluster.node(node).disk().wipe();
    cluster.node(node).restart();
    world.runFor(3000);
  }
}
