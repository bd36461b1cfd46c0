package jigsaw.summary.region;

import jigsaw.core.geo.Geo;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Tells other regions how far an agent that has left its bound may have got. Its bound then no
 * longer limits its reach, so it may block places whose owners have never heard of it. It passes
 * the agent's doubts on, since each of those has a reach too.
 */
public final class OutOfBoundsWatch implements FoldSink {
  private static final int LEAST_RADIUS_M = 1024;
  private static final int WHOLE_EARTH_M = 1 << 25;

  private final Rulebook rulebook;
  private final int agent;
  private final FoldSink sink;

  // The last notice. Forgetting it only costs a report.
  private @Nullable Fix centre;
  private int radiusM;

  OutOfBoundsWatch(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
  }

  /** Nothing is known of its position between that fix and that time. */
  public void note(@Nullable Fix fix, long untilMs) {
    RosterHistory rows = rulebook.mission().rosterHistory(agent);
    if (fix == null
        || !rulebook.reach().isOutsideBound(rows.at(fix.timeMs()), fix.latE7(), fix.lonE7())) {
      return;
    }
    AgentSpec row = rows.loosestSince(Math.min(fix.timeMs(), untilMs));
    double reachM =
        rulebook.reach().radiusM(row, Math.abs(untilMs - fix.timeMs())) + row.sensorRangeM();
    if (centre != null
        && (radiusM == WHOLE_EARTH_M
            || Geo.distanceM(centre.latE7(), centre.lonE7(), fix.latE7(), fix.lonE7()) + reachM
                <= radiusM * 0.75)) {
      return;
    }
    centre = fix;
    radiusM = (int) Math.clamp(2 * reachM, LEAST_RADIUS_M, WHOLE_EARTH_M);
    for (Rule rule : rulebook.rules()) {
      sink.doubt(
          new Doubt(rule.index(), agent, 1, Missing.Cause.STRAYED, fix.timeMs(), fix.timeMs(), fix)
              .through(fix.timeMs(), new DoubtTerms.AtLarge(radiusM)));
    }
  }

  boolean hasReported() {
    return centre != null;
  }

  @Override
  public void doubt(Doubt doubt) {
    note(doubt.anchor(), doubt.throughMs());
    sink.doubt(doubt);
  }

  @Override
  public void fact(Fact fact) {
    sink.fact(fact);
  }

  @Override
  public void breach(Breach breach) {
    sink.breach(breach);
  }

  @Override
  public void coverage(Coverage coverage) {
    sink.coverage(coverage);
  }
}
