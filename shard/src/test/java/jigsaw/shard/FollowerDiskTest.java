package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower syncs on its Raft loop, so its disk can hold that loop. Times are virtual. */
class FollowerDiskTest {
  private static final long PROMISED_MS = 5000;

  private final ShardCluster cluster = new ShardCluster(1, 1, 400);
  private final World world = cluster.world;
  private final List<List<Feed.Item>> feeds =
      IntStream.rangeClosed(0, cluster.outsider)
          .mapToObj(node -> cluster.watch(node, cluster.queries().start()))
          .toList();

  @Test
  void everyNodeShowsViolationsWhileAFollowersDiskHangs() {
    world.runFor(2000);
    follower().disk().holdSyncs(600_000);

    for (int post = 0; post < 3; post++) {
      assertIsShownInTime(post, feeds);
      world.runFor(7000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 100, 500})
  void aFollowerWithASlowDiskStillReplacesADeadLeader(int syncMs) {
    world.runFor(2000);
    follower().disk().syncTime(syncMs * 1000, syncMs * 1000 + 1);
    assertIsShownInTime(0, feeds);
    world.runFor(3000);

    world.machine(cluster.leader()).crash();

    assertIsShownInTime(1, List.of(feeds.getLast()));
  }

  @Test
  void aFollowerWhoseDiskComesBackReplacesALeaderThatDiedMeanwhile() {
    world.runFor(2000);
    follower().disk().holdSyncs(8000);
    world.runFor(3000);
    world.machine(cluster.leader()).crash();
    world.runFor(5000);

    assertIsShownInTime(0, List.of(feeds.getLast()));
  }

  private Machine follower() {
    return world.machine((cluster.leader() + 1) % 3);
  }

  private void assertIsShownInTime(int post, List<List<Feed.Item>> readers) {
    cluster.fleet.collect(2 * post, post, world.wallMs());
    cluster.fleet.collect(2 * post + 1, post, world.wallMs());
    world.runUntil(() -> readers.stream().allMatch(feed -> shows(feed, post)), PROMISED_MS);
    assertThat(readers.stream().map(feed -> shows(feed, post))).containsOnly(true);
  }

  private static boolean shows(List<Feed.Item> feed, int post) {
    return feed.stream()
        .map(Feed.Item::verdict)
        .anyMatch(
            record ->
                record.rule() == PostedFleet.SITES
                    && record.place() == post
                    && record.answer() == Answer.VIOLATION);
  }
}
