package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.Release;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import jigsaw.shard.state.WindowStarts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(longs = {10, 9, 5})
  void aLeaderThatDiesInThatMomentMakesItNeitherEarlyNorDouble(long beforeMs) {
    List<List<Feed.Item>> feeds = new ArrayList<>(breakRuleUnder(Release.current().newestFormat()));

    runTo(startMs - beforeMs);
    int leader = cluster.leader();
    feeds.remove(leader);
    world.machine(leader).kill();
    runTo(startMs - 1);
    assertThat(feeds).noneMatch(this::showsNextWindow);
    runTo(startMs + 900);
    assertThat(feeds)
        .allSatisfy(feed -> assertThat(feed).filteredOn(this::isOfNextWindow).hasSize(1));
  }

  @ParameterizedTest
  @CsvSource({"0, -3000", "0, 3000", "1, -40", "1, 40"})
  void aStepOfOneMembersClockMakesItNeitherEarlyNorLate(int afterLeader, long stepMs) {
    List<List<Feed.Item>> feeds = breakRuleUnder(Release.current().newestFormat());

    runTo(startMs - 20);
    world.machine((cluster.leader() + afterLeader) % 3).stepClock(stepMs);
    runTo(startMs - 1);
    assertThat(feeds).noneMatch(this::showsNextWindow);
    runTo(startMs + WindowStarts.LEAD_MS);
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
    return feed.stream().anyMatch(this::isOfNextWindow);
  }

  private boolean isOfNextWindow(Feed.Item item) {
    return item.verdict().answer() == Answer.VIOLATION && item.verdict().toMs() > startMs;
  }
}
