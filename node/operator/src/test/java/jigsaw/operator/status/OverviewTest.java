package jigsaw.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.query.MissionStatus;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;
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

  private static String answer(Verdict... verdicts) {
    return overview(List.of(verdicts), List.of()).path("answer").asString();
  }

  private static JsonNode overview(List<Verdict> verdicts, List<Verdict.Subject> unavailable) {
    MissionStatus.Latest latest = new MissionStatus.Latest(NOW.toMs(), verdicts, unavailable);
    MissionStatus status = new MissionStatus(List.of(), List.of(), List.of(), latest);
    return new Overview(NOW, new Regions(ScriptedShift.MISSION), status, null).describe("");
  }
}
