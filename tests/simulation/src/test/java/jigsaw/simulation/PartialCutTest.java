package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard's leader keeps its followers, and loses its links to all replicas of the squads. */
class PartialCutTest {
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  /** The cut outlasts the time after which a stripe tries the direct way again. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void verdictsGoOn(boolean toLeader, boolean fromLeader) {
    assertKeepsUp(
        clearThroughMs(
            (world, leader) ->
                world
                    .network()
                    .dropIf(
                        (from, to, topic, _) ->
                            topic.startsWith("shard-")
                                && ((toLeader && to == leader && REPLICAS.contains(from))
                                    || (fromLeader && from == leader && REPLICAS.contains(to))))));
  }

  /** Acknowledgements then keep coming, each later than the last. */
  @Tag("slow")
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void alsoWhenThoseLinksSlowDownGradually(boolean toLeader, boolean fromLeader) {
    assertKeepsUp(
        clearThroughMs(
            (world, leader) -> {
              for (long atMs = 0; atMs < 45_000; atMs += 50) {
                long delayMs = atMs / 5;
                world.after(
                    atMs,
                    () -> {
                      for (int replica : REPLICAS) {
                        world.network().delay(replica, leader, toLeader ? delayMs : 0);
                        world.network().delay(leader, replica, fromLeader ? delayMs : 0);
                      }
                    });
              }
            }));
  }

  private static void assertKeepsUp(List<Long> cut) {
    List<Long> healthy = clearThroughMs((_, _) -> {});
    assertThat(healthy.getLast() - healthy.getFirst()).isGreaterThan(30_000);
    for (int second = 2; second < cut.size(); second++) {
      assertThat(cut.get(second))
          .as("second %d", second)
          .isGreaterThanOrEqualTo(healthy.get(second - 2));
    }
  }

  /** For each second of the cut, the end of the latest Clear that a reader has seen. */
  private static List<Long> clearThroughMs(ObjIntConsumer<World> fault) {
    World world = new World(1);
    Stage stage =
        Stage.of(
            world, ChangeRun.lengthened(LastCopyTest.sixNodes(REPLICAS), new Random(1), 60_000));
    SimNodes cluster = new SimNodes(stage);
    IntStream.range(0, stage.setup().agentCount()).forEach(agent -> new SimRobot(stage, agent));
    FeedReader reader = new FeedReader(stage, cluster, new Shown(stage), false);
    stage.await(Invariant.REDUNDANCY_RETURNS, 20_000, cluster::awaited);
    world.runFor(8000);
    int leader = Objects.requireNonNull(cluster.node(3)).missionTier().groups().getFirst().leader();
    fault.accept(world, leader);
    List<Long> ends = new ArrayList<>();
    while (ends.size() < 45) {
      world.runFor(1000);
      ends.add(
          reader.seen().stream()
              .map(Run.Seen::verdict)
              .filter(Verdict::isAllClear)
              .mapToLong(Verdict::toMs)
              .max()
              .orElse(World.START_MS));
    }
    return ends;
  }
}
