package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard writes its ledger and its log on its own thread, so slow writes hold its leader. */
class SlowWritesTest {
  private ShardCluster cluster = new ShardCluster(1, 1, 400);
  private World world = cluster.world;
  private List<Feed.Item> feed = cluster.watch(cluster.outsider, cluster.queries().start());

  @ParameterizedTest
  @ValueSource(longs = {150, 300, 450})
  void aLeaderWhoseWritesAreSlowSoonHoldsNoViolationBack(long writeMs) {
    world.runFor(3000);
    world.machine(cluster.leader()).disk().writeTime(writeMs * 1000);
    breakSite(0);
    world.runFor(4000);
    assertThat(brokenSites()).isEqualTo(1);

    breakSite(1);
    world.runFor(writeMs);

    assertThat(brokenSites()).isEqualTo(2);
  }

  /** In about one seed of four, two candidates keep refusing each other unless they slow down. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 8, 9})
  void membersWhoseWritesAreAllSlowStillDecide(long seed) {
    cluster = new ShardCluster(seed, 1, 400);
    world = cluster.world;
    feed = cluster.watch(cluster.outsider, cluster.queries().start());
    world.runFor(3000);
    IntStream.range(0, 3).forEach(node -> world.machine(node).disk().writeTime(100_000));
    world.runFor(20_000);

    breakSite(0);
    world.runFor(5000);

    assertThat(brokenSites()).isEqualTo(1);
  }

  @Test
  void aLeaderWithASpinningDiskKeepsTheLead() {
    world.runFor(3000);
    long term = cluster.tier(0).groups().getFirst().status().term();
    world.machine(cluster.leader()).disk().writeTime(12_000);

    breakSite(0);
    world.runFor(20_000);

    assertThat(brokenSites()).isEqualTo(1);
    assertThat(cluster.tier(0).groups().getFirst().status().term()).isEqualTo(term);
  }

  private void breakSite(int post) {
    cluster.fleet.collect(2 * post, post, world.wallMs());
    cluster.fleet.collect(2 * post + 1, post, world.wallMs());
  }

  private long brokenSites() {
    return feed.stream()
        .map(Feed.Item::verdict)
        .filter(
            verdict -> verdict.rule() == PostedFleet.SITES && verdict.answer() == Answer.VIOLATION)
        .mapToInt(verdict -> verdict.place())
        .distinct()
        .count();
  }
}
