package jigsaw.cli.shift;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.sample.Borderland;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FeedFilterTest {
  @Test
  void aMarkedClearPassesAFilterThatLeavesOutClears() {
    FeedFilter filter = CommandLine.populateCommand(new FeedFilter(), "--answer=VIOLATION");
    VerdictJson names = new VerdictJson(Borderland.mission());
    Verdict.Subject window = new Verdict.Subject(0, 0, 0, 1000);
    List<Missing> blind = List.of(new Missing(0, 1, 1, 0, Missing.Cause.BLIND));
    assertThat(filter.passes(Verdict.questionedClear(window, blind), names)).isTrue();
    assertThat(filter.passes(Verdict.clear(window, true), names)).isTrue();
    assertThat(filter.passes(Verdict.clear(window, false), names)).isFalse();
  }
}
