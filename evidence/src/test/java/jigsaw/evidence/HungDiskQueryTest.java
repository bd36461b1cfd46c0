package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import jigsaw.evidence.query.EvidencePage;
import org.junit.jupiter.api.Test;

class HungDiskQueryTest {
  private final TestCluster cluster = new TestCluster(3);

  @Test
  void aReaderIsSentToAnotherReplicaWithinSeconds() {
    cluster.store(0, TestCluster.positions(0, 1, 30_000));
    cluster.world.runFor(6000);
    cluster.node(2).restart();
    cluster.world.runFor(8000);
    cluster.node(2).disk().readTime(600_000_000);
    var _ = cluster.tier(2).evidence(0, 1);
    cluster.world.runFor(100);

    CompletableFuture<EvidencePage> page = cluster.tier(2).evidence(0, 1);
    cluster.world.runFor(4100);

    assertThat(page).isCompletedWithValueMatching(EvidencePage.Unavailable.class::isInstance);
  }
}
