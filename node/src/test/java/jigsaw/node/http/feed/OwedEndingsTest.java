package jigsaw.node.http.feed;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.feed.Focus;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader asks about agent 0 and place 0. */
class OwedEndingsTest {
  private static final Mission MISSION =
      Field.mission(Field.agent("own", 0), Field.agent("other", 5000));
  private static final Focus FOCUS = (_, place) -> place == 0;

  private static final Focus CONFINED =
      new Focus() {
        @Override
        public boolean holds(int rule, int place) {
          return FOCUS.holds(rule, place);
        }

        @Override
        public boolean maySeeOtherPlaces() {
          return false;
        }
      };

  @Test
  void anUnknownThatAwaitedTheReadersAgentIsEnded() {
    OwedEndings feed = new OwedEndings(FOCUS, false);

    assertThat(feed.admits(awaiting(1, 0), START_MS + 12_000, MISSION)).isFalse();
    assertThat(feed.admits(awaiting(0, 1), START_MS + 22_000, MISSION)).isTrue();
    for (int window = 0; window < 3; window++) {
      assertThat(feed.admits(Verdict.clear(far(window), false), START_MS + 30_500, MISSION))
          .isEqualTo(window == 1);
    }
  }

  @Test
  void soIsOneFromBeforeItsCursor() {
    OwedEndings feed = new OwedEndings(FOCUS, true);

    assertThat(feed.admits(Verdict.clear(far(1), false), START_MS + 30_500, MISSION)).isTrue();
    assertThat(feed.admits(Verdict.clear(far(2), false), START_MS + 30_500, MISSION)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfinedReaderGetsNeitherThatUnknownNorItsEnd(boolean resumes) {
    OwedEndings feed = new OwedEndings(CONFINED, resumes);

    assertThat(feed.admits(awaiting(0, 1), START_MS + 22_000, MISSION)).isFalse();
    assertThat(feed.admits(Verdict.clear(far(1), false), START_MS + 30_500, MISSION)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aConfinedReaderGetsABreachThereIfItRestsOnItsAgent(int agent) {
    Verdict breach =
        Verdict.violation(
            far(1), Evidence.COMPLETE, List.of(new EventRange(agent, 1, 1)), List.of());

    assertThat(new OwedEndings(CONFINED, true).admits(breach, START_MS + 22_000, MISSION))
        .isEqualTo(agent == 0);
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
