package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.control.region.RegionLinks;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;

/** Three nodes for each shard, then two that hold the squads and are members of no shard. */
final class ShardCluster {
  private static final GroupSettings OFTEN_SNAPSHOT = new GroupSettings(50, 20);

  final World world;
  final PostedFleet fleet;
  final int outsider;
  final Map<Integer, MissionTier> tiers = new TreeMap<>();
  final List<Reporter> reporters = new ArrayList<>();
  Placement placement;

  ShardCluster(long seed, int shards, int windows) {
    this(seed, shards, new PostedFleet(World.START_MS, windows));
  }

  ShardCluster(long seed, int shards, PostedFleet fleet) {
    world = new World(seed);
    this.fleet = fleet;
    outsider = 3 * shards;
    List<Integer> replicas = List.of(outsider, outsider + 1);
    List<Integer> shardOfPost =
        IntStream.range(0, PostedFleet.POSTS).mapToObj(post -> post % shards).toList();
    placement =
        new Placement(
            1,
            IntStream.range(0, outsider + 2)
                .mapToObj(node -> new Placement.Node("n" + node, "", "", 0, 0, 0))
                .toList(),
            1,
            Collections.nCopies(fleet.rules.roster().squadCount(), replicas),
            IntStream.range(0, shards)
                .mapToObj(shard -> List.of(3 * shard, 3 * shard + 1, 3 * shard + 2))
                .toList(),
            List.of(0, 1, 2),
            List.of(shardOfPost, shardOfPost));
    Placement founding = placement;
    placement.nodes().forEach(node -> world.addMachine());
    world
        .machines()
        .forEach(
            machine ->
                machine.boot(
                    host -> {
                      tiers.put(
                          machine.node(),
                          new MissionTier(
                              host,
                              host.peers(),
                              fleet.rules,
                              founding,
                              placement,
                              seed,
                              OFTEN_SNAPSHOT,
                              () -> 1,
                              RegionLinks.NONE,
                              () -> false));
                      if (machine.node() >= outsider) {
                        reporters.add(new Reporter(host, host.peers(), fleet, placement));
                      }
                    }));
    tick();
    awaitServing();
  }

  MissionTier tier(int node) {
    return Objects.requireNonNull(tiers.get(node));
  }

  MissionQueries queries() {
    return tier(outsider).queries();
  }

  int leader() {
    return tier(0).groups().getFirst().leader();
  }

  void awaitServing() {
    world.runUntil(
        () -> tiers.values().stream().allMatch(tier -> tier.awaited().isEmpty()), 20_000);
    assertThat(tiers.values().stream().flatMap(tier -> tier.awaited().stream())).isEmpty();
  }

  <T> T await(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, 30_000)).isTrue();
    return future.join();
  }

  /** Follows the feed into the returned list for as long as the node runs. */
  List<Feed.Item> watch(int node, Cursor after) {
    List<Feed.Item> items = new ArrayList<>();
    follow(tier(node).queries().feed(after), items);
    return items;
  }

  VerdictScan.Page verdicts(int node, Selection selection) {
    VerdictScan scan = tier(node).queries().verdicts(selection);
    VerdictScan.Page all = new VerdictScan.Page(new ArrayList<>(), new ArrayList<>(), true);
    VerdictScan.Page page;
    do {
      page = await(scan.next());
      all.verdicts().addAll(page.verdicts());
      all.unavailable().addAll(page.unavailable());
    } while (!page.last());
    return all;
  }

  private static void follow(Feed feed, List<Feed.Item> items) {
    var _ =
        feed.next()
            .thenAccept(
                page -> {
                  items.addAll(page.items());
                  follow(feed, items);
                });
  }

  private void tick() {
    fleet.advanceTo(world.wallMs());
    world.after(50, this::tick);
  }
}
