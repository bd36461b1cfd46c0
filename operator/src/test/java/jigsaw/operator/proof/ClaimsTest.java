package jigsaw.operator.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

class ClaimsTest {
  private static final PlaceSpec ZONE =
      new PlaceSpec("zone", new GeometryFactory().createPoint(new Coordinate(0, 0)), 0);

  @Test
  void theTimesWhenThePlaceWasNotInForceAreNamed() {
    List<PlaceSpec> places =
        List.of(ZONE.during(new Span(0, 0, 2000)), ZONE.during(new Span(2, 5000, 8000)));
    RuleSpec rule = new RuleSpec("ban", "occupancy", RuleSpec.Scope.REACH, places, 0, List.of());
    Mission mission =
        new Mission("m", 1, 0, Mission.NO_END, 1000, 30, List.of(), List.of(), List.of(rule));
    RangeSet gaps = new RangeSet();
    gaps.add(2000, 4999);

    assertThat(Claims.of(mission, List.of(clear(0, 0, 1000))).unjudged(mission).isEmpty()).isTrue();
    assertThat(
            Claims.of(mission, List.of(clear(0, 0, 2000), clear(1, 5000, 7000))).unjudged(mission))
        .isEqualTo(gaps);
    assertThat(Claims.of(mission, List.of(clear(1, 5000, 8000))).unjudged(mission).nextAbsent(8000))
        .isEqualTo(Mission.NO_END);
  }

  private static Verdict clear(int place, long fromMs, long toMs) {
    return Verdict.clear(new Verdict.Subject(0, place, fromMs, toMs), false);
  }
}
