package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.api.feed.Feed;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All that a shard's members send to one other node takes ever longer, with no gap in it. */
class SlowFeedTest {
  private final ShardCluster cluster = new ShardCluster(1, 1, 400);
  private final List<Feed.Page> pages = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"600, false", "4000, true"})
  void theNodeSaysSoOnceItsFeedIsSecondsLate(long delayMs, boolean unavailable) {
    follow(cluster.queries().feed(cluster.queries().start()));
    for (long step = 1; step <= 400; step++) {
      for (int member = 0; member < 3; member++) {
        cluster.world.network().delay(member, cluster.outsider, Math.min(delayMs, step * 20));
      }
      cluster.world.runFor(100);
    }

    assertThat(pages.getLast().unavailableShards().contains(0)).isEqualTo(unavailable);
  }

  @Test
  void onceShardsAreAddedThePastComesInTheOrderOfDecisionThoughOneIsSlow() {
    ShardCluster two = new ShardCluster(1, 2, 20);
    Cursor start = two.queries().start();
    two.world.runFor(40_000);
    Cursor end = two.await(two.queries().now());
    // The new shard never answers, and must not hold the others up for long.
    two.tier(two.outsider).apply(two.placement.withShards(List.of(List.of(3, 4, 5))));
    for (int member = 0; member < 3; member++) {
      two.world.network().delay(member, two.outsider, 100);
    }
    two.world.runFor(3000);

    List<Feed.Item> read = two.watch(two.outsider, start);
    two.world.runFor(1500);

    assertThat(read.stream().map(Feed.Item::decidedMs).toList()).hasSizeGreaterThan(20).isSorted();
    assertThat(read.getLast().cursor()).isEqualTo(end.ofShards(3));
  }

  private void follow(Feed feed) {
    var _ =
        feed.next()
            .thenAccept(
                page -> {
                  pages.add(page);
                  follow(feed);
                });
  }
}
