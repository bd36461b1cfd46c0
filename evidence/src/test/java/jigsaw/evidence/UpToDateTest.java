package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** A replica that says it is up to date is then left as the only copy. */
class UpToDateTest {
  private static final CopyCheck BOTH = new CopyCheck(List.of(0, 1), List.of());

  private final TestCluster cluster = new TestCluster(3);
  private final World world = cluster.world;
  private final EventBatch log = TestCluster.positions(0, 1, 30_000);

  @Test
  void healthyReplicasAreUpToDateAlsoWithAPeerDown() {
    cluster.store(0, log);
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.checkCopies(node)).isEqualTo(BOTH);
    }
    cluster.node(0).crash();
    assertThat(cluster.checkCopies(1)).isEqualTo(BOTH);
  }

  @Test
  void aReplicaThatWasCutOffIsUpToDateOnlyOnceItHasFetchedWhatItMissed() {
    world.network().dropIf((from, to, _, _) -> from == 2 || to == 2);
    cluster.store(0, log);
    world.runFor(20_000);
    assertThat(cluster.checkCopies(2).lacks())
        .containsExactly("it cannot compare its evidence with that of n1 and n2");

    world.network().dropIf((_, _, topic, _) -> topic.startsWith("squad-bulk"));
    assertThat(cluster.checkCopies(2).upToDate()).containsExactly(1);

    world.network().dropIf((_, _, _, _) -> false);
    expectNothingLostOnTheWordOf(2);
  }

  @Test
  void aReplicaWhoseDiskWasFullIsUpToDateOnlyOnceItHasFetchedWhatItDeclined() {
    cluster.node(2).disk().leaveFree(100 << 20);
    world.runFor(3000);
    cluster.store(0, log);
    assertThat(cluster.checkCopies(2).lacks()).containsExactly("its disk is full");

    cluster.node(2).disk().mend();
    expectNothingLostOnTheWordOf(2);
  }

  @Test
  void damageThatNoReadHasMetIsRepairedBeforeARestartedReplicaIsUpToDate() {
    cluster.store(0, log);
    world.runFor(6000);
    cluster.node(2).restart();
    world.runFor(8000);
    cluster.node(2).crash();
    cluster.node(2).disk().flipBit("stripe-0", "segment-000000000001", 500);
    cluster.node(2).restart();

    expectNothingLostOnTheWordOf(2);
  }

  private void expectNothingLostOnTheWordOf(int node) {
    for (int left = 500; left > 0 && !cluster.checkCopies(node).equals(BOTH); left--) {
      world.runFor(10);
    }
    assertThat(cluster.checkCopies(node)).isEqualTo(BOTH);
    for (int other : List.of(0, 1)) {
      cluster.node(other).disk().wipe();
      cluster.node(other).restart();
    }
    world.runFor(5000);
    assertThat(cluster.evidence(node, 0)).hasSameSizeAs(log.events()).isEqualTo(log.events());
  }
}
