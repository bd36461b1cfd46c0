package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.WallClock;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer accounts for every place, whatever has become of its shard. */
class ShardAwayTest {
  private static final long LIMIT_MS = 3000;

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void aShardThatAnswersButDecidesNothingIsUnavailable(int phaseMs) {
    ShardCluster cluster = new ShardCluster(1, 2, 60);
    cluster.world.runFor(5000 + phaseMs);
    List<List<Integer>> told = new ArrayList<>();
    follow(cluster.queries().feed(cluster.queries().start()), told);
    stall(cluster, 1);
    cluster.world.runFor(LIMIT_MS);

    assertThat(told.getLast()).containsExactly(1);
    MissionStatus status = cluster.await(cluster.queries().status());
    assertThat(status.shards())
        .extracting(MissionStatus.Shard::available)
        .containsExactly(true, false);
    assertThat(status.rules()).allMatch(rule -> rule.unavailable() > 0);
    VerdictScan.Page all = cluster.verdicts(4, Selection.ALL);
    assertThat(all.unavailable())
        .filteredOn(about -> about.rule() == PostedFleet.SITES)
        .extracting(Verdict.Subject::place)
        .containsExactly(1, 3, 5);

    cluster.world.network().dropIf((_, _, _, _) -> false);
    cluster.world.runFor(LIMIT_MS);
    assertThat(told.getLast()).isEmpty();
    assertThat(cluster.verdicts(4, Selection.ALL).unavailable()).isEmpty();
  }

  @Test
  void aShardWithNothingToDecideIsAvailable() {
    ShardCluster cluster = new ShardCluster(2, 1, 2);
    List<List<Integer>> told = new ArrayList<>();
    follow(cluster.queries().feed(cluster.queries().start()), told);
    cluster.world.runFor(20_000);

    assertThat(told).isNotEmpty().allMatch(List::isEmpty);
    assertThat(cluster.verdicts(0, Selection.ALL).unavailable()).isEmpty();
  }

  @Test
  void aRollupThatNoAgentBlocksSaysWhatItAwaits() {
    ShardCluster cluster = new ShardCluster(2, 1, 60);
    long fromMs = World.START_MS + 5000;
    cluster.await(cluster.tier(0).fence(0, 1, fromMs));
    cluster.world.runFor(fromMs + 4000 - cluster.world.wallMs());
    Selection fenced = new Selection(PostedFleet.SITES, "", fromMs, fromMs + 1000);

    assertThat(cluster.await(cluster.queries().rollups(Rollup.Level.RULE, fenced)))
        .extracting(Rollup::awaits)
        .containsExactly(Awaited.ORDER);
  }

  @Test
  void threeShardsAwayCostAQueryNoMoreThanOne() {
    ShardCluster cluster = new ShardCluster(3, 4, 60);
    cluster.world.runFor(5000);
    IntStream.range(0, 9).forEach(cluster.world.network()::isolate);

    MissionStatus status = inTime(cluster, () -> cluster.await(cluster.queries().status()));
    long windows = (status.latest().endMs() - World.START_MS) / 1000;
    MissionStatus.Rule sites = status.rules().getFirst();
    assertThat(sites.clear() + sites.unknown()).isEqualTo(windows);
    assertThat(sites.unavailable()).isEqualTo((PostedFleet.POSTS - 1) * windows);
    assertThat(inTime(cluster, () -> cluster.verdicts(9, Selection.ALL)).verdicts()).isNotEmpty();
    Supplier<CompletableFuture<List<Rollup>>> rollups =
        () -> cluster.queries().rollups(Rollup.Level.MISSION, Selection.ALL);
    assertThat(inTime(cluster, () -> cluster.await(rollups.get()))).allMatch(Rollup::unavailable);
    assertThat(inTime(cluster, () -> cluster.await(cluster.queries().awaited())).whole()).isFalse();
  }

  private static <T> T inTime(ShardCluster cluster, Supplier<T> query) {
    long askedMs = cluster.world.wallMs();
    T answer = query.get();
    assertThat(cluster.world.wallMs() - askedMs).isLessThanOrEqualTo(LIMIT_MS);
    return answer;
  }

  /** Its members keep their leader, but no longer know the time, so no window begins or ends. */
  private static void stall(ShardCluster cluster, int shard) {
    cluster.world.network().dropIf((_, to, topic, _) -> to / 3 == shard && topic.contains("clock"));
    WallClock.Bounds unheard = WallClock.Bounds.UNHEARD;
    for (int node : cluster.placement.shardMembers().get(shard)) {
      cluster.world.machine(node).host().clock().holdTo(unheard);
    }
  }

  private static void follow(Feed feed, List<List<Integer>> unavailable) {
    var _ =
        feed.next()
            .thenAccept(
                page -> {
                  unavailable.add(page.unavailableShards());
                  follow(feed, unavailable);
                });
  }
}
