package jigsaw.operator.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.filter.Filter;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.report.ReportRows;
import org.junit.jupiter.api.Test;

class ExplainerTest {
  @Test
  void aCollectOfAnotherSiteOrKindHasNoPartInAMargin() {
    Filter sites = new Rulebook(ScriptedShift.MISSION).rules().get(ScriptedShift.SITES).filter();
    String collect = "{\"type\":\"collect\",\"t\":1,\"site\":\"%s\",\"kind\":\"%s\"}";

    assertThat(
            List.of(
                collect.formatted("p", "a"),
                collect.formatted("q", "a"),
                collect.formatted("p", "z")))
        .map(line -> sites.outsideM(0, EvidenceLines.eventOf(Json.MAPPER.readTree(line)), 0))
        .containsExactly(0.0, Filter.NO_PIECE, Filter.NO_PIECE);
  }

  @Test
  void eventsOfAnAgentWithSeveralLogsAreNamedWithTheirLog() {
    Mission mission =
        Amendment.enrolAgain(ScriptedShift.MISSION, "a0", "new", null, 100_000).mission();
    Verdict broken = ScriptedShift.collected(1, 6, 7);

    assertThat(new VerdictText(mission).describe(broken)).contains("by a0 (log 1) #6, a2 #7");
    assertThat(
            ReportRows.csv(
                new VerdictJson(mission).toJson(broken, null),
                ReportRows.COLUMNS,
                new Names(mission)))
        .contains("a0/log1:6-6 a2:7-7");
  }

  @Test
  void anOffendersFixesComeBeforeTheJointViolationThatItsRecordNames() {
    EventRange honest = new EventRange(1, 2, 900);
    EventRange leap = new EventRange(7, 4, 5);
    Verdict speeding = Verdict.limits(7, 0, 10_000, Limit.SPEED, List.of(honest, leap), List.of());

    assertThat(Explainer.offenderFirst(speeding)).containsExactly(leap, honest);
  }
}
