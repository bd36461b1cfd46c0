package jigsaw.api.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import jigsaw.control.Fleets;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/** What was permitted in the past is the same after any order. */
class PastPermitsTest {
  private static final long NOW_MS = 600_000;
  private static final long PAST_MS = 300_000;
  private static final Permit JOB = new Permit("job", List.of("s0"), 0, 7_200_000);

  @Test
  void noPermitIsGivenOrEndedForThePast() {
    Mission plain = mission("jigsaw", "mill");
    Mission permitted = mission("jigsaw", "mill", JOB);

    assertRefused(founded(plain), permitted, PAST_MS);
    assertRefused(founded(permitted), plain, PAST_MS);
    assertRefused(founded(plain), mission("jigsaw", "old-mill", JOB), PAST_MS);
  }

  @Test
  void nobodyJoinsAPermittedSquadForThePast() {
    Mission permitted = mission("jigsaw", "mill", JOB);

    assertRefused(
        founded(permitted),
        permitted.withAgents(
            permitted.agents().stream().map(row -> row.withGroups("s0", "r")).toList()),
        PAST_MS);
  }

  @Test
  void anotherChangeOfAPermittedPlaceMayStillBeDatedBack() {
    Mission permitted = mission("jigsaw", "mill", JOB);
    RuleSpec longer = rule("jigsaw", permitted.rules().getFirst().places().getFirst(), 7_200_000);

    assertThat(permitsAfter(founded(permitted), permitted.withRules(List.of(longer)), PAST_MS))
        .containsExactly(JOB);
  }

  @Test
  void afterARestoreAPermitReachesIntoTheLostTimeAndNoFurther() {
    Configuration restored = Restores.doubting(founded(mission("jigsaw", "mill")), PAST_MS);
    Mission permitted = mission("jigsaw", "mill", JOB);

    assertThat(permitsAfter(restored, permitted, PAST_MS))
        .map(Permit::fromMs)
        .containsExactly(PAST_MS);
    assertRefused(restored, permitted, PAST_MS - 10_000);
  }

  @ParameterizedTest
  @CsvSource({"jigsaw, old-mill", "renamed, mill"})
  void aNewNameHasThePastPermitsOfTheOld(String rule, String place) {
    Mission renamed = mission(rule, place, JOB);

    assertThat(permitsAfter(founded(mission("jigsaw", "mill")), renamed, MissionChanges.SOON))
        .singleElement()
        .matches(permit -> permit.fromMs() > NOW_MS);
    assertThat(permitsAfter(founded(mission("jigsaw", "mill", JOB)), renamed, MissionChanges.SOON))
        .containsExactly(JOB);
  }

  private static void assertRefused(Configuration known, Mission files, long fromMs) {
    assertThatThrownBy(() -> permitsAfter(known, files, fromMs))
        .isInstanceOf(RefusedChangeException.class)
        .hasMessageContaining("reach back");
  }

  private static List<Permit> permitsAfter(Configuration known, Mission files, long fromMs) {
    Mission after =
        new MissionApplication(_ -> files, new FilesBasis.Overwrite(), false, fromMs)
            .applyTo(known, NOW_MS)
            .next()
            .mission();
    return StatedMission.latest(after).rules().getFirst().places().getFirst().terms().permits();
  }

  private static Configuration founded(Mission first) {
    return new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1));
  }

  private static Mission mission(String rule, String place, Permit... permits) {
    PlaceSpec site =
        new PlaceSpec(place, new GeometryFactory().createPoint(new Coordinate(0, 0)), 0);
    return Fleets.mission(2)
        .withRules(List.of(rule(rule, site.withPermits(List.of(permits)), 3_600_000)));
  }

  private static RuleSpec rule(String name, PlaceSpec site, long withinMs) {
    return new RuleSpec(
        name, "collection", RuleSpec.Scope.REACH, List.of(site), withinMs, List.of("k"));
  }
}
