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

/** Jammed agents return with pieces of Violations whose other halves are in the archive. */
class SlowArchiveTest {
  private final ShardCluster cluster = new ShardCluster(1, 1, 400);
  private final World world = cluster.world;
  private final List<Feed.Item> feed = cluster.watch(cluster.outsider, cluster.queries().start());

  @ParameterizedTest
  @ValueSource(longs = {500, 600_000})
  void aLeaderWithASlowDiskHoldsNoViolationBack(long readMs) {
    jamUntilThePiecesAreArchived();
    world.machine(cluster.leader()).disk().readTime(readMs * 1000);

    cluster.fleet.jammed.clear();
    world.runFor(3000);

    assertThat(brokenSites()).isEqualTo(PostedFleet.POSTS);
  }

  @Test
  void membersWhoseDisksAreAllSlowStillFinish() {
    jamUntilThePiecesAreArchived();
    IntStream.range(0, 3).forEach(node -> world.machine(node).disk().readTime(300_000));

    cluster.fleet.jammed.clear();
    world.runFor(120_000);

    assertThat(brokenSites()).isEqualTo(PostedFleet.POSTS);
  }

  @Test
  void aLeaderWithASpinningDiskKeepsTheLead() {
    jamUntilThePiecesAreArchived();
    long term = cluster.tier(0).groups().getFirst().status().term();
    world.machine(cluster.leader()).disk().readTime(12_000);

    cluster.fleet.jammed.clear();
    world.runFor(5000);

    assertThat(brokenSites()).isEqualTo(PostedFleet.POSTS);
    assertThat(cluster.tier(0).groups().getFirst().status().term()).isEqualTo(term);
  }

  private void jamUntilThePiecesAreArchived() {
    for (int post = 0; post < PostedFleet.POSTS; post++) {
      cluster.fleet.jammed.add(2 * post);
      cluster.fleet.collect(2 * post, post, world.wallMs());
    }
    for (int step = 0; step < 20; step++) {
      for (int post = 0; post < PostedFleet.POSTS; post++) {
        cluster.fleet.collect(2 * post + 1, post, world.wallMs());
      }
      world.runFor(8000);
    }
    assertThat(brokenSites()).isZero();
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
