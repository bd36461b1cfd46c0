package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** A seed's schedule shifts whenever the system changes, so these stage what the seeds found. */
class FoundBugsTest {
  private static final int SPARE = 3;

  private final World world = new World(1);
  private final SimNodes cluster = new SimNodes(Stage.of(world, fourNodes()));

  @Test
  void aBadBitInTheIdentityFileDoesNotKeepANodeDown() {
    awaitServing();
    cluster.machine(0).disk().flipBit("node", "identity", 20);
    cluster.machine(0).restart();

    awaitServing();
  }

  @Test
  void aVoterThatThePlacementHasDroppedStillAnswersItsGroupAfterARestart() {
    awaitServing();
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-shard"));
    cluster.machine(2).crash();
    assertThat(world.runUntil(() -> cluster.placement().version() > 1, 5000)).isTrue();
    cluster.machine(2).restart();
    world.runFor(1000);
    world.machines().forEach(Machine::restart);
    world.network().dropIf((_, _, _, _) -> false);

    awaitServing();
    assertThat(cluster.placement().shardMembers().getFirst()).contains(SPARE);
  }

  @Test
  void aMemberThatCannotBeHeardDoesNotSayThatNothingIsNew() {
    awaitServing();
    int mute = (node(0).missionTier().groups().getFirst().leader() + 1) % 3;
    IntStream.of(0, 1, 2, SPARE).filter(n -> n != mute).forEach(n -> world.network().cut(mute, n));
    world.network().dropIf((_, _, topic, _) -> topic.equals("raft-control"));
    world.runFor(1000);
    Feed feed = node(mute).missionTier().queries().feed(Cursor.start(SimNodes.ID, 1));
    Feed.Page page = await(feed.next());
    while (!page.items().isEmpty()) {
      page = await(feed.next());
    }

    assertThat(page.unavailableShards()).containsExactly(0);
  }

  @Test
  void aClockThatIsBehindDoesNotMakeUnavailableVerdictsAbsent() {
    awaitServing();
    cluster.machine(SPARE).stepClock(-86_400_000);
    world.network().isolate(SPARE);
    // A node that has heard the others keeps to their time.
    cluster.machine(SPARE).restart();
    world.runFor(1000);

    VerdictScan scan = node(SPARE).missionTier().queries().verdicts(Selection.ALL);

    assertThat(await(scan.next()).unavailable()).isNotEmpty();
  }

  private Node node(int index) {
    return Objects.requireNonNull(cluster.node(index));
  }

  private <T> T await(CompletableFuture<T> answer) {
    assertThat(world.runUntil(answer::isDone, 10_000)).isTrue();
    return answer.join();
  }

  private void awaitServing() {
    for (int looks = 0; looks < 100 && !cluster.awaited().isEmpty(); looks++) {
      world.runFor(100);
    }
    assertThat(cluster.awaited()).isEmpty();
  }

  /** The shard is on nodes 0 to 2, and the control group does not need node 2. */
  static Setup fourNodes() {
    Setup drawn = Setup.draw(new Random(1));
    List<Placement.Node> nodes =
        IntStream.range(0, 4)
            .mapToObj(n -> new Placement.Node("n" + n, "s", "h", 1, 2, 3))
            .toList();
    Placement planned = PlacementPlanner.plan(drawn.mission(), nodes, 1);
    return new Setup(
        drawn.rulebook(),
        drawn.actions(),
        new Placement(
            1,
            nodes,
            1,
            planned.squadReplicas(),
            List.of(List.of(0, 1, 2)),
            List.of(0, 1, SPARE),
            planned.shardOfPlace()),
        new ControlSettings(1000, GroupSettings.DEFAULT),
        drawn.store(),
        drawn.severity());
  }
}
