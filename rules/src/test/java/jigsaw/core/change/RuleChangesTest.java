package jigsaw.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class RuleChangesTest {
  @Test
  void theSummaryNamesTheTermThatChangedAndReadsAsNoChangeOfLimits() {
    assertThat(Amendment.apply(withinMs(60_000), withinMs(30_000), 100_000).changes())
        .endsWith("~ rule radio (within 60s -> 30s), with 2 places: limits between 70 and 3000");
  }

  private static Mission withinMs(long withinMs) {
    Geometry square = new GeometryFactory().toGeometry(new Envelope(1, 10_000, 1, 10_000));
    List<PlaceSpec> zones =
        List.of(new PlaceSpec("p", square, 70), new PlaceSpec("q", square, 3000));
    return new Mission(
        "m",
        1,
        0,
        Mission.NO_END,
        10_000,
        30,
        List.of(new AgentSpec("a", "s", "r", null, 1, List.of(), 0, 1, AgentSpec.NO_AREA, "")),
        List.of(),
        List.of(new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, zones, withinMs, List.of())));
  }
}
