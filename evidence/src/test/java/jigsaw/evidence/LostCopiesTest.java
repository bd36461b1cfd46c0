package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.core.bytes.Release;
import org.junit.jupiter.api.Test;

/** The shard is on other nodes here, so only the replicas can know what they have lost. */
class LostCopiesTest {
  @Test
  void allThreeKnowThatTwoWereEmptiedAndStillDoAfterAPowerCut() {
    finalized(
        () -> {
          TestCluster cluster = settled(new TestCluster(1));
          long emptiedMs = cluster.world.wallMs();
          cluster.emptyDisks(0, 1);
          List<Long> found = lostMs(settled(cluster));
          assertThat(found).allMatch(ms -> ms >= emptiedMs && ms < emptiedMs + 1000);

          IntStream.range(0, 3).forEach(node -> cluster.node(node).crash());
          IntStream.range(0, 3).forEach(node -> cluster.node(node).restart());
          assertThat(lostMs(settled(cluster)))
              .allMatch(ms -> ms >= emptiedMs && ms < emptiedMs + 1000);
        });
  }

  @Test
  void nothingIsLostAtAFirstStartOrWhenOneRefillsAfterTheOther() {
    finalized(
        () -> {
          TestCluster cluster = settled(new TestCluster(1));
          assertThat(lostMs(cluster)).containsOnly(0L);

          cluster.emptyDisks(0);
          settled(cluster).emptyDisks(1);
          assertThat(lostMs(settled(cluster))).containsOnly(0L);
        });
  }

  @Test
  void aReplicaThatIsCutOffCannotTell() {
    finalized(
        () -> {
          TestCluster cluster = settled(new TestCluster(1));
          cluster.world.network().cut(2, 0);
          cluster.world.network().cut(2, 1);
          assertThat(lostMs(cluster, 2)).isEmpty();
        });
  }

  private static void finalized(Runnable test) {
    Release release = new Release("test", Release.current().newestFormat());
    release.use(release.newestFormat());
    release.run(test);
  }

  private static TestCluster settled(TestCluster cluster) {
    cluster.world.runFor(5000);
    return cluster;
  }

  private static List<Long> lostMs(TestCluster cluster) {
    return IntStream.range(0, 3).mapToObj(node -> lostMs(cluster, node).orElseThrow()).toList();
  }

  private static OptionalLong lostMs(TestCluster cluster, int node) {
    CompletableFuture<OptionalLong> answer = cluster.tier(node).lostMs(0, 1, Long.MAX_VALUE);
    cluster.await(answer::isDone, 5000);
    return answer.join();
  }
}
