package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.host.sim.Drive;
import org.junit.jupiter.api.Test;

/** Node 2 is restored from before its squad moved away, in a cluster that is not finalized. */
class ReturnedLogsTest {
  private final TestCluster cluster = new TestCluster(1);

  @Test
  void theMembersCallNoLogWholeUntilItIsBack() {
    cluster.store(0, TestCluster.positions(0, 1, 20));
    cluster.world.runFor(2000);
    Drive.Image backup = cluster.node(2).disk().image();
    cluster.move(2, TestCluster.SPARE);
    List<Integer> members = List.of(0, 1, TestCluster.SPARE);

    cluster.restored = true;
    cluster.node(2).crash();
    cluster.node(2).disk().restore(backup);
    cluster.node(2).restart();
    for (int member : members) {
      cluster.node(member).crash();
      cluster.node(member).disk().wipe();
      cluster.node(member).restart();
      cluster.world.network().cut(member, 2);
    }
    cluster.world.runFor(5000);
    assertThat(cluster.page(0, 0, 1)).isInstanceOf(EvidencePage.Unavailable.class);

    // Members that do not answer may be of release 0.6.0, and must be free to restart.
    cluster.world.runFor(10_000);
    var restart = cluster.tier(2).checkOldEvidence(false);
    var wipe = cluster.tier(2).checkOldEvidence(true);
    cluster.world.runFor(100);
    assertThat(restart.join().lacks()).isEmpty();
    assertThat(wipe.join().lacks()).isNotEmpty();

    cluster.world.network().heal();
    cluster.world.runFor(10_000);
    assertThat(members).allSatisfy(member -> assertThat(cluster.evidence(member, 0)).hasSize(20));
  }
}
