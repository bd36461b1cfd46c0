package jigsaw.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.shard.answer.MissionStatus;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import tools.jackson.databind.JsonNode;

/** Nothing reads as all-clear unless it is. The latest window to have ended is the tenth. */
class OverviewTest {
  private static final LatestWindow NOW = LatestWindow.of(ScriptedShift.MISSION, 115_000);
  private static final Verdict BEGUN =
      Verdict.unknown(
          ScriptedShift.window(ScriptedShift.CELLS, 0, 11), Evidence.INCOMPLETE, List.of(), true);

  @Test
  void aWindowThatHasNotEndedCountsOnlyIfItIsBroken() {
    assertThat(answer(ScriptedShift.clear(10), BEGUN)).isEqualTo("clear");
    assertThat(answer(ScriptedShift.clear(10), ScriptedShift.crowded(0, 11)))
        .isEqualTo("violation");
  }

  @Test
  void lostEvidenceIsUnknownAndNamesItsAgent() {
    List<Missing> blind = List.of(new Missing(3, 5, 5, 0, Missing.Cause.BLIND));
    Verdict lost =
        Verdict.unknown(
            ScriptedShift.window(ScriptedShift.SITES, 0, 10), Evidence.LOST, blind, true);
    JsonNode now = overview(List.of(ScriptedShift.clear(10), lost), List.of());

    assertThat(now.path("answer").asString()).isEqualTo("unknown");
    assertThat(now.path("lost").findValuesAsString("agent")).containsExactly("a3");
  }

  @Test
  void aContradictedClearAnAbsentShardAndNoWindowAreNotClear() {
    assertThat(answer(Verdict.clear(ScriptedShift.window(ScriptedShift.CELLS, 0, 10), true)))
        .isEqualTo("unknown");
    assertThat(answer()).isEqualTo("unknown");
    JsonNode away =
        overview(
            List.of(ScriptedShift.clear(10)),
            List.of(ScriptedShift.window(ScriptedShift.CELLS, 1, 10)));
    assertThat(away.path("answer").asString()).isEqualTo("unavailable");
    assertThat(away.path("open").isNull()).isTrue();
  }

  @Test
  void aBreachThatEndedUnseenOrAContradictedClearIsNotAllClearUntilItIsAcknowledged() {
    ScriptedShift shift = new ScriptedShift();
    assertThat(beside(shift).path("all_clear").asBoolean()).isTrue();

    shift.hear(ScriptedShift.crowded(0, 1), ScriptedShift.clear(2));
    assertThat(beside(shift).path("all_clear").asBoolean()).isFalse();
    assertThat(beside(shift).path("ended_unacknowledged").asInt()).isEqualTo(1);
    shift.acknowledge(shift.only().id(), "day");
    assertThat(beside(shift).path("all_clear").asBoolean()).isTrue();

    shift.hear(Verdict.clear(ScriptedShift.window(ScriptedShift.CELLS, 0, 2), true));
    assertThat(beside(shift).path("answer").asString()).isEqualTo("unknown");
    shift.acknowledge(shift.incidents().getFirst().id(), "day");
    assertThat(beside(shift).path("all_clear").asBoolean()).isTrue();
  }

  @Test
  void anyBreachInARegionsListPreventsItsAllClear() {
    ScriptedShift shift = new ScriptedShift();
    shift.hear(ScriptedShift.crowded(0, 1), ScriptedShift.clear(2));
    assertThat(beside(shift, "south").path("ended_unacknowledged").asInt()).isEqualTo(1);
    assertThat(beside(shift, "south").path("all_clear").asBoolean()).isFalse();
  }

  @Test
  void regionsShareThePlacesBesideOneDepotAndNoneGoesWithout() {
    int farE7 = 1_000_000;
    RuleSpec cells = ScriptedShift.MISSION.rules().getFirst();
    Geometry far = new GeometryFactory().createPoint(new Coordinate(1, farE7));
    List<PlaceSpec> places = List.of(cells.places().getFirst(), new PlaceSpec("far", far, 3));
    Regions regions =
        new Regions(
            new Mission(
                "m",
                1,
                0,
                Mission.NO_END,
                10_000,
                30,
                List.of(
                    startingAt("east", 2000),
                    startingAt("west", 2000),
                    startingAt("north", farE7),
                    startingAt("away", -farE7)),
                List.of(),
                List.of(
                    new RuleSpec("crowding", "occupancy", cells.scope(), places, 0, List.of()))));

    assertThat(List.of("east", "west", "north", "away"))
        .filteredOn(region -> regions.holds(region, ScriptedShift.window(0, 0, 1)))
        .containsExactly("east", "west", "away");
    assertThat(regions.holds("west", ScriptedShift.window(0, 1, 1))).isFalse();
  }

  private static AgentSpec startingAt(String region, int latE7) {
    return new AgentSpec(region, "s", region, new Fix(0, latE7, 1), 1, List.of(), 0, 1, -1, "");
  }

  @Test
  void aRuleThatWaitsForAnotherRegionsPlaceIsNotClear() {
    MissionStatus.Latest latest =
        new MissionStatus.Latest(
            NOW.toMs(), List.of(ScriptedShift.clear(10)), List.of(), Set.of(0));
    MissionStatus status = new MissionStatus(List.of(), List.of(), List.of(), latest);
    JsonNode now =
        new Overview(NOW, new Regions(ScriptedShift.MISSION), status, List.of(), List.of())
            .describe("");

    assertThat(now.path("answer").asString()).isEqualTo("unknown");
    assertThat(now.path(Overview.AWAITS_OTHER_PLACES).asBoolean()).isTrue();
  }

  private static JsonNode beside(ScriptedShift shift) {
    return beside(shift, "");
  }

  /** The latest window is Clear. */
  private static JsonNode beside(ScriptedShift shift, String region) {
    MissionStatus.Latest latest =
        new MissionStatus.Latest(NOW.toMs(), List.of(ScriptedShift.clear(10)), List.of());
    return new Overview(
            NOW,
            new Regions(ScriptedShift.MISSION),
            new MissionStatus(List.of(), List.of(), List.of(), latest),
            shift.incidents().stream().filter(shift.notes()::isPending).toList(),
            shift.toDo())
        .describe(region);
  }

  private static String answer(Verdict... verdicts) {
    return overview(List.of(verdicts), List.of()).path("answer").asString();
  }

  private static JsonNode overview(List<Verdict> verdicts, List<Verdict.Subject> unavailable) {
    MissionStatus.Latest latest = new MissionStatus.Latest(NOW.toMs(), verdicts, unavailable);
    MissionStatus status = new MissionStatus(List.of(), List.of(), List.of(), latest);
    return new Overview(NOW, new Regions(ScriptedShift.MISSION), status, null, List.of())
        .describe("");
  }
}
