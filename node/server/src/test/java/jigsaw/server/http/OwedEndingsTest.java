package jigsaw.server.http;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import jigsaw.core.bytes.Release;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.query.Focus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The reader asks about agent 0 and place 0. */
class OwedEndingsTest {
  private static final Mission MISSION =
      Field.mission(Field.agent("own", 0), Field.agent("other", 5000));
  private static final Focus FOCUS = (_, place) -> place == 0;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnknownThatAwaitedTheReadersAgentIsEnded(boolean confined) {
    Release release = new Release("test", 3);
    release.use(3);
    release.run(() -> followAJam(confined));
  }

  private static void followAJam(boolean confined) {
    OwedEndings feed = new OwedEndings(FOCUS, confined, false);

    assertThat(feed.admits(awaiting(1, 0), START_MS + 12_000, MISSION)).isFalse();
    assertThat(feed.admits(awaiting(0, 1), START_MS + 22_000, MISSION)).isTrue();
    for (int window = 0; window < 3; window++) {
      assertThat(feed.admits(Verdict.clear(far(window), false), START_MS + 30_500, MISSION))
          .isEqualTo(window == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneFromBeforeItsCursorUnlessThatCouldLeak(boolean confined) {
    OwedEndings feed = new OwedEndings(FOCUS, confined, true);

    assertThat(feed.admits(Verdict.clear(far(1), false), START_MS + 30_500, MISSION))
        .isEqualTo(!confined);
    assertThat(feed.admits(Verdict.clear(far(2), false), START_MS + 30_500, MISSION)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a cursor does not say which Unknowns its reader was shown",
      withExceptions = MultipleFailuresError.class)
  void aConfinedReaderThatResumesGetsTheEndOfAnUnknownThatItWasShown() {
    OwedEndings first = new OwedEndings(FOCUS, true, false);
    assertThat(first.admits(awaiting(0, 1), START_MS + 22_000, MISSION)).isTrue();

    OwedEndings resumed = new OwedEndings(FOCUS, true, true);
    boolean ended = resumed.admits(Verdict.clear(far(1), false), START_MS + 30_500, MISSION);
    assertSoftly(bug -> bug.assertThat(ended).isTrue());
  }

  private static Verdict awaiting(int agent, int window) {
    Missing gap = new Missing(agent, 1, Missing.OPEN, START_MS, Missing.Cause.REPLAYING);
    return Verdict.unknown(far(window), Evidence.INCOMPLETE, List.of(gap), false);
  }

  private static Verdict.Subject far(int window) {
    return new Verdict.Subject(
        2, 1, START_MS + 10_000L * window, START_MS + 10_000L * (window + 1));
  }
}
