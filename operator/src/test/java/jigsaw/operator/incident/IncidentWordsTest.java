package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.CELLS;
import static jigsaw.operator.ScriptedShift.SITES;
import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static jigsaw.operator.ScriptedShift.window;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

/** What an incident says has happened, and can be done. */
class IncidentWordsTest {
  private final ScriptedShift shift = new ScriptedShift();

  @Test
  void aWaitNamesThoseStillAwaitedAndOnceItHasEndedAllWhoWere() {
    shift.hear(
        lacking(CELLS, 1, 0, Missing.Cause.SILENT), lacking(SITES, 2, 1, Missing.Cause.SILENT));
    assertThat(shift.only().grounds().agents()).containsExactly("a1");
    shift.hear(clear(1), Verdict.clear(window(SITES, 0, 2), false));
    assertThat(shift.only().grounds().agents()).containsExactly("a1", "a0");
  }

  @Test
  void aBreachHappenedAgainAtItsWindowAndNotWhenABacklogCame() {
    shift.hear(crowded(0, 1), crowded(0, 5));
    assertThat(shift.only().summary())
        .contains("again at " + Times.format(ScriptedShift.MISSION.startOf(5)));
  }

  @Test
  void aSensorsRecordIsAskedForOnlyWhereItCanSettleAVerdict() {
    shift.hear(lacking(CELLS, 1, 0, Missing.Cause.BLIND));
    assertThat(shift.toDo()).isEmpty();
    shift.hear(lacking(SITES, 1, 0, Missing.Cause.BLIND));
    assertThat(shift.toDo()).map(ToDo::verdicts).containsExactly(1L);
  }

  private static Verdict lacking(int rule, long window, int agent, Missing.Cause cause) {
    return Verdict.unknown(
        window(rule, 0, window),
        cause == Missing.Cause.BLIND ? Evidence.LOST : Evidence.INCOMPLETE,
        List.of(new Missing(agent, 1, 1, ScriptedShift.MISSION.startOf(window), cause)),
        true);
  }
}
