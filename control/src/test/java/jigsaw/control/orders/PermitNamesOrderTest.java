package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.Fleets;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/** No order leaves a permit with a name that two nodes, or two readers, would read differently. */
class PermitNamesOrderTest {
  private static final Mission FLEET = Fleets.mission(2);
  private static final String AGENT = FLEET.agents().getFirst().name();

  @Test
  void noSquadTakesTheNameOfAPermittedAgent() {
    Mission permitted = permitting(AGENT);
    List<AgentSpec> renamed =
        FLEET.agents().stream().map(row -> row.withGroups(AGENT, "r")).toList();
    assertThatThrownBy(() -> apply(permitted, permitted.withAgents(renamed)))
        .hasMessageContaining("both an agent and a squad");
  }

  @Test
  void aNameMaySayThatItIsAnAgents() {
    assertThatCode(() -> apply(permitting(AGENT), permitting("agent:" + AGENT)))
        .doesNotThrowAnyException();
  }

  private static void apply(Mission first, Mission files) {
    var _ =
        new MissionApplication(_ -> files, new FilesBasis.Overwrite(), false, MissionChanges.SOON)
            .applyTo(
                new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1)),
                600_000);
  }

  private static Mission permitting(String name) {
    PlaceSpec site =
        new PlaceSpec("mill", new GeometryFactory().createPoint(new Coordinate(0, 0)), 0)
            .withPermits(List.of(new Permit("job", List.of(name), 0, 7_200_000)));
    return FLEET.withRules(
        List.of(
            new RuleSpec(
                "jigsaw",
                "collection",
                RuleSpec.Scope.REACH,
                List.of(site),
                60_000,
                List.of("k"))));
  }
}
