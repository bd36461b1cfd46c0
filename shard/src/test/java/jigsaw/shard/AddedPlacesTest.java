package jigsaw.shard;

import static jigsaw.host.sim.World.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Selection;
import jigsaw.core.change.Amendment;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.shard.state.ShardConfig;
import org.junit.jupiter.api.Test;

/** The node that is asked has yet to hear that a site was added to the second of two shards. */
class AddedPlacesTest {
  private static final long ADDED_MS = START_MS + 8000;
  private static final Selection SITES = new Selection(PostedFleet.SITES, "", 0, Mission.NO_END);

  private final ShardCluster cluster = new ShardCluster(5, 2, 60);
  private final ShardConfig next = withAddedSite();

  @Test
  void anAnswerHasThePlacesThatItsNodeHearsOfMeanwhile() {
    cluster.await(cluster.tier(0).fence(0, 1, ADDED_MS));
    changeAt(3, 4, 5);
    cluster.world.after(500, () -> changeAtOnce(0, 1, 2, cluster.outsider));

    VerdictScan.Page answer = cluster.verdicts(cluster.outsider, SITES);

    assertThat(answer.unavailable()).isEmpty();
    assertThat(answer.verdicts().stream().filter(run -> run.toMs() > ADDED_MS + 2000))
        .extracting(Verdict::place)
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, PostedFleet.POSTS);
  }

  @Test
  void anUnreachableShardsAddedPlaceIsNamedToo() {
    changeAt(0, 1, 2, 3, 4, 5);
    cluster.world.machine(3).crash();
    cluster.world.machine(4).crash();
    cluster.world.after(500, () -> changeAtOnce(cluster.outsider));

    assertThat(cluster.verdicts(cluster.outsider, SITES).unavailable())
        .extracting(Verdict.Subject::place)
        .containsExactly(1, 3, 5, PostedFleet.POSTS);
  }

  /** Only a node that has heard no other since its start goes by its own clock. */
  @Test
  void andSoIsEveryPlaceByANodeWhoseClockIsADayBehind() {
    changeAt(0, 1, 2, 3, 4, 5);
    cluster.world.network().isolate(cluster.outsider);
    cluster.world.machine(cluster.outsider).stepClock(-86_400_000);
    cluster.world.machine(cluster.outsider).restart();
    cluster.world.runFor(500);
    changeAtOnce(cluster.outsider);

    assertThat(cluster.verdicts(cluster.outsider, SITES).unavailable())
        .as("each for its first window alone, which shows that the clock is wrong")
        .allMatch(span -> span.toMs() - span.fromMs() == cluster.fleet.mission().windowMs())
        .extracting(Verdict.Subject::place)
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, PostedFleet.POSTS);
  }

  @Test
  void aRollUpIsOfTheVersionThatItsNodeHearsOfMeanwhile() {
    changeAt(0, 1, 2, 3, 4, 5);
    cluster.world.after(500, () -> changeAtOnce(cluster.outsider));

    assertThat(cluster.await(cluster.queries().rollups(Rollup.Level.RULE, SITES)))
        .isNotEmpty()
        .noneMatch(Rollup::unavailable);
  }

  @Test
  void aNodeThatStaysBehindSaysThatThereMayBeMorePlaces() {
    changeAt(0, 1, 2, 3, 4, 5);
    Selection added = new Selection(PostedFleet.SITES, "added", 0, Mission.NO_END);

    assertThat(cluster.await(cluster.queries().verdicts(added).next()).unconfirmed()).isTrue();
  }

  @Test
  void oneShardWithoutAFenceConfirmsThatThereAreNoMore() {
    cluster.world.machine(3).crash();
    cluster.world.machine(4).crash();
    VerdictScan scan = cluster.queries().verdicts(SITES);
    cluster.await(scan.next());
    VerdictScan.Page last = cluster.await(scan.next());

    assertThat(last.last()).isTrue();
    assertThat(last.unavailable()).isNotEmpty();
    assertThat(last.unconfirmed()).isFalse();
  }

  private void changeAt(int... nodes) {
    changeAtOnce(nodes);
    cluster.world.runFor(ADDED_MS + 2500 - cluster.world.wallMs());
  }

  private void changeAtOnce(int... nodes) {
    IntStream.of(nodes).forEach(node -> cluster.tier(node).follow(next));
  }

  private ShardConfig withAddedSite() {
    Mission now = cluster.fleet.mission();
    RuleSpec sites = now.rules().get(PostedFleet.SITES);
    List<PlaceSpec> places = new ArrayList<>(sites.places());
    places.add(new PlaceSpec("added", places.getFirst().shape(), 0));
    RuleSpec more =
        new RuleSpec(
            sites.name(), sites.type(), sites.scope(), places, sites.withinMs(), sites.kinds());
    Mission stated =
        new Mission(
            now.name(),
            1,
            now.startsMs(),
            now.endsMs(),
            now.windowMs(),
            now.positionErrorM(),
            now.agents(),
            now.areas(),
            List.of(more, now.rules().get(PostedFleet.ZONES)));
    List<Integer> shards = cluster.placement.shardOfPlace().getFirst();
    return new ShardConfig(
        2,
        new Rulebook(Amendment.apply(now, stated, ADDED_MS).mission()),
        cluster.placement.withPlaces(
            List.of(Stream.concat(shards.stream(), Stream.of(1)).toList(), shards)));
  }
}
