package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.Release;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import jigsaw.shard.state.WindowStarts;
import org.junit.jupiter.api.Test;

/** A breach that carries on into the next window. Times are virtual. */
class WindowStartTest {
  private final ShardCluster cluster = new ShardCluster(1, 1, 60);
  private final World world = cluster.world;
  private final long startMs = World.START_MS + 6 * PostedFleet.WINDOW_MS;

  @Test
  void itIsCommittedBeforeTheWindowAndShownAsThatBegins() {
    List<List<Feed.Item>> feeds = breakRuleUnder(Release.current().newestFormat());

    runTo(startMs - 2);
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-shard"));
    runTo(startMs - 1);
    assertThat(feeds).noneMatch(this::showsNextWindow);
    runTo(startMs + 3);
    assertThat(feeds).allMatch(this::showsNextWindow);
  }

  @Test
  void nothingIsCommittedEarlyWhileAMemberOfTheLastReleaseWouldShowItAtOnce() {
    List<List<Feed.Item>> feeds = breakRuleUnder(Release.current().newestFormat() - 1);

    runTo(startMs - 2);
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-shard"));
    runTo(startMs + WindowStarts.LEAD_MS);
    assertThat(feeds).noneMatch(this::showsNextWindow);
    world.network().dropIf((_, _, _, _) -> false);
    runTo(startMs + 200);
    assertThat(feeds).allMatch(this::showsNextWindow);
  }

  /** Returns each member's own feed. */
  private List<List<Feed.Item>> breakRuleUnder(int format) {
    Release release = new Release("test", format);
    release.use(format);
    world.runProgramsBy((_, code) -> release.run(code));
    runTo(startMs - 900);
    List<List<Feed.Item>> feeds =
        IntStream.range(0, 3)
            .mapToObj(node -> cluster.watch(node, cluster.await(cluster.queries().now())))
            .toList();
    List.of(2, 3).forEach(agent -> cluster.fleet.collect(agent, 1, world.wallMs()));
    return feeds;
  }

  private void runTo(long timeMs) {
    world.runFor(timeMs - world.wallMs());
  }

  private boolean showsNextWindow(List<Feed.Item> feed) {
    return feed.stream()
        .map(Feed.Item::verdict)
        .anyMatch(record -> record.answer() == Answer.VIOLATION && record.toMs() > startMs);
  }
}
