package jigsaw.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.Fleets;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class DutiesTest {
  @Test
  void standInsOfOneProcessAreDoubledUntilARebalancingSpreadsThem() {
    List<Placement.Node> nodes =
        Stream.of("n1@n5", "n2@n6", "n3@n5", "n4@n7")
            .map(name -> new Placement.Node(name, "site", "host", 1, 2, 3))
            .toList();
    Mission mission = Fleets.mission(1);
    Placement first = PlacementPlanner.plan(mission, nodes.subList(0, 3), 1);
    Configuration current = new Configuration(mission, first.withNodes(nodes));
    assertThat(Duties.doubledStandIn(current.placement())).map(Duties::processOf).contains("n5");

    Placement goal =
        PlacementPlanner.rebalance(current, Set.of(0, 1, 2, 3), Set.of(), 9).orElseThrow();

    assertThat(Duties.doubledStandIn(goal)).isEmpty();
  }
}
