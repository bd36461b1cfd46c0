package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.api.configuration.Configuration;
import jigsaw.host.sim.World;
import jigsaw.node.OriginCheck;
import org.junit.jupiter.api.Test;

class OriginCheckTest {
  @Test
  void onlyTheNodeWhoseFirstMissionDiffersFromMostStops() {
    SimulatedOperations cluster = new SimulatedOperations(1);
    Set<Integer> stopped = new TreeSet<>();
    for (int node : List.of(0, 1, 2)) {
      Configuration first =
          node == 1
              ? cluster.first.withMission(cluster.mission.endingAt(World.START_MS + 60_000))
              : cluster.first;
      cluster.world.machine(node).crash();
      cluster
          .world
          .machine(node)
          .boot(
              host -> {
                new OriginCheck(host.peers(), host.newLoop("origin"), first, first::placement)
                    .start(_ -> stopped.add(node));
              });
      cluster.world.machine(node).restart();
    }

    cluster.world.runFor(2000);

    assertThat(stopped).containsExactly(1);
  }
}
