package jigsaw.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.Fleets;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private final Mission mission = Fleets.mission(150);

  @Test
  void copiesLieOnDifferentMachinesAndLoadsAreEven() {
    for (int count = 3; count <= 30; count++) {
      Placement placement = PlacementPlanner.plan(mission, Fleets.nodes(count, 1), 2);
      assertThat(placement.shardCount()).isEqualTo(count / 3);
      assertThat(Fleets.setsOf(placement)).allMatch(set -> Set.copyOf(set).size() == 3);
      int[] loads = new int[count];
      placement.squadReplicas().forEach(set -> set.forEach(node -> loads[node]++));
      Arrays.sort(loads);
      assertThat(loads[count - 1] - loads[0]).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void copiesLieInDifferentSitesAlsoAfterAReplacement() {
    Placement placement = PlacementPlanner.plan(mission, Fleets.nodes(7, 3), 2);
    Placement next =
        PlacementPlanner.replace(
                new Configuration(mission, placement),
                1,
                Set.of(0, 2, 3, 4, 5, 6),
                Set.of(),
                _ -> false)
            .orElseThrow();
    assertThat(Fleets.setsOf(next)).noneMatch(set -> set.contains(1));
    assertThat(List.of(placement, next))
        .flatMap(Fleets::setsOf)
        .allMatch(set -> set.stream().map(node -> node % 3).distinct().count() == 3);
  }

  @Test
  void eachShardTakesACompactAndEqualPartOfTheMap() {
    Placement placement = PlacementPlanner.plan(mission, Fleets.nodes(6, 1), 2);
    assertThat(IntStream.range(0, 120)).allMatch(site -> placement.shardOf(0, site) == site / 60);
  }

  @Test
  void nothingMovesWithoutASpareOrAwayFromTwoDeadNodes() {
    Placement three = PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 2);
    assertThat(
            PlacementPlanner.replace(
                new Configuration(mission, three), 0, Set.of(1, 2), Set.of(), _ -> false))
        .isEmpty();

    Placement five = PlacementPlanner.plan(mission, Fleets.nodes(5, 1), 2);
    Placement next =
        PlacementPlanner.replace(
                new Configuration(mission, five), 0, Set.of(2, 3, 4), Set.of(), _ -> false)
            .orElseThrow();
    assertThat(Fleets.setsOf(next).stream().filter(set -> set.contains(0)))
        .isNotEmpty()
        .allMatch(set -> set.contains(1));
  }

  @Test
  void aSquadLivesOnTheNodesOfTheShardAroundIt() {
    // Squad s starts on the site whose number is the reverse of its own.
    Mission grid = Fleets.mission(120);
    List<AgentSpec> agents = new ArrayList<>();
    for (AgentSpec agent : grid.agents()) {
      int site = 119 - agents.size() / 2;
      agents.add(agent.withStart(new Fix(0, site - site % 12, site % 12)));
    }
    Mission started =
        new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, agents, List.of(), grid.rules());
    Placement placement = PlacementPlanner.plan(started, Fleets.nodes(30, 3), 2);

    for (int squad = 0; squad < 120; squad++) {
      assertThat(placement.squadReplicas().get(squad))
          .containsExactlyInAnyOrderElementsOf(
              placement.shardMembers().get(placement.shardOf(0, 119 - squad)));
    }
  }

  @Test
  void twoNodesAreRefused() {
    assertThatThrownBy(() -> PlacementPlanner.plan(mission, Fleets.nodes(2, 1), 2))
        .hasMessageContaining("at least 3 nodes");
  }
}
