package jigsaw.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.bytes.Release;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** An old epoch had shown the first of two windows as Clear. */
class HandedClearsTest {
  private final FormerEpochs former =
      FormerEpochs.NONE
          .shownUntil(Map.of("", Field.START_MS + 40_000))
          .withClears(List.of(windows(1)));

  @Test
  void itStandsIfItsEvidenceHadExpired() {
    assertThat(shownFor(Missing.Cause.EXPIRED))
        .extracting(Verdict::isAllClear)
        .containsExactly(true, false);
  }

  @Test
  void itHidesNoOtherDoubt() {
    assertThat(shownFor(Missing.Cause.EXPIRED, Missing.Cause.BLIND)).noneMatch(Verdict::isAllClear);
  }

  @Test
  void anOpenViolationThatItMayHaveShownAsCompleteGivesNoEvidence() {
    Mission mission = Field.mission(Field.agent("a", 0));
    FormerEpochs lost = FormerEpochs.NONE.shownUntil(former.shownUntilMs());
    Verdict open = Verdict.violation(windows(6), Evidence.INCOMPLETE, List.of(), List.of());
    Verdict settled = Verdict.violation(windows(6), Evidence.COMPLETE, List.of(), List.of());
    Release release = new Release("test", 4);

    release.run(() -> assertThat(lost.present(mission, List.of(open))).containsExactly(open));
    release.use(4);
    release.run(
        () ->
            assertThat(lost.present(mission, List.of(open, settled)))
                .containsExactly(
                    open.over(Field.START_MS, windows(4).toMs(), List.of()).asUnavailable(),
                    open.over(windows(4).toMs(), open.toMs(), List.of()),
                    settled));
  }

  private List<Verdict> shownFor(Missing.Cause... causes) {
    List<Missing> missing = Stream.of(causes).map(cause -> new Missing(0, 1, 9, 0, cause)).toList();
    return former.present(
        Field.mission(Field.agent("a", 0)),
        List.of(Verdict.unknown(windows(2), Evidence.LOST, missing, true)));
  }

  private static Verdict.Subject windows(int count) {
    return new Verdict.Subject(0, 0, Field.START_MS, Field.START_MS + 10_000L * count);
  }
}
