package jigsaw.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.query.MissionStatus;
import jigsaw.operator.Shift;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Nothing reads as all-clear unless it is. The latest window to have ended is the tenth. */
class OverviewTest {
  private static final Moment NOW = Moment.of(Shift.MISSION, 115_000);
  private static final Verdict BEGUN =
      Verdict.unknown(Shift.window(Shift.CELLS, 0, 11), Evidence.INCOMPLETE, List.of(), true);

  @Test
  void aWindowThatHasNotEndedCountsOnlyIfItIsBroken() {
    assertThat(answer(Shift.clear(10), BEGUN)).isEqualTo("clear");
    assertThat(answer(Shift.clear(10), Shift.crowded(0, 11))).isEqualTo("violation");
  }

  @Test
  void lostEvidenceIsUnknownAndNamesItsAgent() {
    List<Missing> blind = List.of(new Missing(3, 5, 5, 0, Missing.Cause.BLIND));
    Verdict lost = Verdict.unknown(Shift.window(Shift.SITES, 0, 10), Evidence.LOST, blind, true);
    JsonNode now = overview(List.of(Shift.clear(10), lost), List.of());

    assertThat(now.path("answer").asString()).isEqualTo("unknown");
    assertThat(now.path("lost").findValuesAsString("agent")).containsExactly("a3");
  }

  @Test
  void aContradictedClearAnAbsentShardAndNoWindowAreNotClear() {
    assertThat(answer(Verdict.clear(Shift.window(Shift.CELLS, 0, 10), true))).isEqualTo("unknown");
    assertThat(answer()).isEqualTo("unknown");
    JsonNode away = overview(List.of(Shift.clear(10)), List.of(Shift.window(Shift.CELLS, 1, 10)));
    assertThat(away.path("answer").asString()).isEqualTo("unavailable");
    assertThat(away.path("open").isNull()).isTrue();
  }

  private static String answer(Verdict... verdicts) {
    return overview(List.of(verdicts), List.of()).path("answer").asString();
  }

  private static JsonNode overview(List<Verdict> verdicts, List<Verdict.Subject> unavailable) {
    MissionStatus.Latest latest = new MissionStatus.Latest(NOW.toMs(), verdicts, unavailable);
    MissionStatus status = new MissionStatus(List.of(), List.of(), List.of(), latest);
    return new Overview(NOW, new Regions(Shift.MISSION), status, null).describe("");
  }
}
