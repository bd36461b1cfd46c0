package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard's leader keeps its followers, and loses its links to all replicas of the squads. */
class PartialCutTest {
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  /** The cut outlasts the time after which a stripe tries the direct way again. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void verdictsGoOn(boolean toLeader, boolean fromLeader) {
    List<Long> healthy = clearThroughMs(false, false);
    List<Long> cut = clearThroughMs(toLeader, fromLeader);

    assertThat(healthy.getLast() - healthy.getFirst()).isGreaterThan(30_000);
    for (int second = 2; second < cut.size(); second++) {
      assertThat(cut.get(second))
          .as("second %d", second)
          .isGreaterThanOrEqualTo(healthy.get(second - 2));
    }
  }

  /** For each second of the cut, the end of the latest Clear that a reader has seen. */
  private static List<Long> clearThroughMs(boolean toLeader, boolean fromLeader) {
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
    world
        .network()
        .dropIf(
            (from, to, topic, _) ->
                topic.startsWith("shard-")
                    && ((toLeader && to == leader && REPLICAS.contains(from))
                        || (fromLeader && from == leader && REPLICAS.contains(to))));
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
