package jigsaw.operator.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class ReportPageTest {
  @Test
  void joinsLikeVerdictsAndCallsNoMarkedClearClear() {
    Mission mission = Field.mission(Field.agent("secret-agent", 0));
    List<Missing> lacking = List.of(new Missing(0, 1, Missing.OPEN, 0, Missing.Cause.BLIND));
    ReportPage page = new ReportPage();
    List<String> lines = new ArrayList<>();
    Stream.of(
            Verdict.clear(window(0), false),
            Verdict.clear(window(1), false),
            Verdict.clear(window(3), false),
            Verdict.clear(window(4), true),
            Verdict.questionedClear(window(5), lacking),
            Verdict.unknown(window(6), Evidence.LOST, lacking, false))
        .forEach(verdict -> lines.addAll(page.add(mission, verdict)));
    lines.addAll(page.foot());

    assertThat(lines.subList(0, 5))
        .map(row -> row.split("<td>", -1)[5].replaceFirst(":.*", ""))
        .containsExactly("Clear", "Clear", "Contradicted", "In doubt", "Unknown");
    assertThat(lines).contains("<tr><td>Clear<td>30s").noneMatch(line -> line.contains("secret"));
  }

  @Test
  void aVerdictThatALostRegionMayHaveShownGetsNoRow() {
    Verdict lost = Verdict.unknown(window(0), Evidence.LOST, List.of(), false).asUnavailable();

    assertThatThrownBy(() -> new ReportPage().add(Field.mission(Field.agent("a", 0)), lost))
        .hasMessageContaining("unavailable");
  }

  @Test
  void namesStayText() {
    assertThat(ReportPage.head("<script>", "a & <b", 0, 1))
        .noneMatch(line -> line.contains("<script"))
        .anyMatch(line -> line.contains("a &amp; &lt;b"));
  }

  private static Verdict.Subject window(int number) {
    return new Verdict.Subject(
        0, 0, Field.START_MS + 10_000L * number, Field.START_MS + 10_000L * (number + 1));
  }
}
