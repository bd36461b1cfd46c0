package jigsaw.decide.coverage;

import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Disproof;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SquadCoverageTest {
  private static final int HEARD = 0;
  private static final int JAMMED = 1;

  private final Mission mission = Field.mission(Field.agent("x", 0), Field.agent("y", 340));
  private final Rulebook rulebook = new Rulebook(mission);
  private final SquadCoverage squad = new SquadCoverage(rulebook, 0);

  /** A stale view lacks one agent, and excuses the jammed one by a fix that is a little further. */
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void ofTwoViewsWithOneBlockerEachTheOneWhoseBlockerIsStillAwaitedCounts(long stale, long fresh) {
    squad.accept(stale, sealed(HEARD, 10_000, 0), START_MS);
    squad.accept(fresh, sealed(HEARD, 30_000, 0), START_MS);
    squad.accept(fresh, sealed(JAMMED, 10_000, 215), START_MS);

    assertThat(
            squad.blockers(rulebook.rules().get(2), 0, mission.firstWindow() + 2, mission.endsMs()))
        .extracting(Coverage::agent)
        .containsExactly(JAMMED);
  }

  private Coverage sealed(int agent, long throughMs, double eastM) {
    long endMs = START_MS + throughMs;
    Fix anchor = new Fix(endMs - 1, lat(0), lon(eastM));
    int changes = mission.changeNumber();
    return new Coverage(
        agent, endMs, 0, 1, anchor, new RangeSet(), 0, 0, 0, null, changes, changes, Disproof.NONE);
  }
}
