package jigsaw.rules.separation;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;

/** The rule itself: what two agents' whereabouts mean for one window of one place. */
final class PairTest {
  private final Rule rule;
  private final Mission mission;
  private final Tolerance tolerance;
  private final int place;
  private final Spacing spacing;
  private final List<String> between;
  private final long startMs;
  private final long endMs;

  PairTest(Rule rule, int place, Spacing spacing, long window) {
    this.rule = rule;
    this.place = place;
    this.spacing = spacing;
    mission = rule.mission();
    tolerance = mission.tolerance();
    between = rule.spec().settings().names(Settings.BETWEEN);
    startMs = mission.startOf(window);
    endMs = mission.endOf(window);
  }

  /** Whether their fixes prove a Violation. */
  boolean proves(Whereabouts one, Whereabouts other) {
    return isSure(one) && isSure(other) && fixesAreTooNear(one, other);
  }

  /** Whether they would, if all that is uncertain about them went against them. */
  boolean mayProve(Whereabouts one, Whereabouts other) {
    return one.proof() != Leg.Proof.NONE
        && other.proof() != Leg.Proof.NONE
        && fixesAreTooNear(one, other);
  }

  /** Whether they stand in the way of a Clear. */
  boolean isClose(Whereabouts one, Whereabouts other) {
    return mayHaveMet(one, other) || mayProve(one, other);
  }

  private boolean isSure(Whereabouts one) {
    return one.proof() == Leg.Proof.SURE && (one.hasHeight() || !spacing.hasVertical());
  }

  private boolean fixesAreTooNear(Whereabouts one, Whereabouts other) {
    if (one.fixFromMs() >= other.fixToMs() + SeparationType.PAIRED_MS
        || other.fixFromMs() >= one.fixToMs() + SeparationType.PAIRED_MS) {
      return false;
    }
    double spareM =
        Math.min(
            spacing.groundM() - one.groundGapM(other), spacing.verticalM() - one.heightGapM(other));
    if (spareM <= 0 || !areAPair(one, fixMs(one), other, fixMs(other))) {
      return false;
    }
    long apartMs = mostApartMs(spareM, Math.min(driftMps(one), driftMps(other)));
    RangeSet ones = countedFixes(one);
    RangeSet others = countedFixes(other);
    return followsInWindow(ones, others, apartMs) || followsInWindow(others, ones, apartMs);
  }

  /** The time by whose roster row its fix is judged. A stay goes by that of the window. */
  private long fixMs(Whereabouts one) {
    return Math.clamp(startMs, one.fixFromMs(), one.fixToMs() - 1);
  }

  /** A box must allow for whatever speed one of its fixes is judged by, so it has none. */
  private double driftMps(Whereabouts one) {
    if (one.spreadM() > 0) {
      return 0;
    }
    RosterHistory rows = mission.rosterHistory(one.agent());
    return rows.service().standDowns().holds(fixMs(one))
        ? Double.POSITIVE_INFINITY
        : rows.at(fixMs(one)).maxSpeedMps();
  }

  /** The most time between two fixes in which that speed drifts by less than so much. */
  private static long mostApartMs(double spareM, double speedMps) {
    return speedMps * (double) SeparationType.PAIRED_MS / 1000 < spareM
        ? SeparationType.PAIRED_MS
        : Math.max(0, (long) Math.ceil(1000 * spareM / speedMps) - 1);
  }

  private RangeSet countedFixes(Whereabouts one) {
    long fromMs = Math.max(one.fixFromMs(), startMs - SeparationType.PAIRED_MS);
    return counted(one, fromMs, Math.min(one.fixToMs(), endMs));
  }

  private RangeSet counted(Whereabouts one, long fromMs, long toMs) {
    return fromMs < toMs
        ? rule.narrowing().countedTimes(one.agent(), place, fromMs, toMs - 1)
        : new RangeSet();
  }

  /** Whether one of the later instants is in the window, and at most so long after an earlier. */
  private boolean followsInWindow(RangeSet later, RangeSet earlier, long apartMs) {
    for (int i = 0; i < earlier.rangeCount(); i++) {
      long fromMs = Math.max(startMs, earlier.first(i));
      if (fromMs <= earlier.last(i) + apartMs
          && later.intersects(fromMs, earlier.last(i) + apartMs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether some history within the tolerance has both in the place and too near, at an instant of
   * the window. At any instant an agent is within {@code fix + max_speed * (time from its stamp +
   * clock)} of its last fix. That needs no later fix, so no window waits for the next.
   */
  private boolean mayHaveMet(Whereabouts one, Whereabouts other) {
    long fromMs = Math.max(one.fromMs() - one.lagMs(), other.fromMs() - other.lagMs());
    long toMs = Math.min(one.untilMs() + one.lagMs(), other.untilMs() + other.lagMs());
    fromMs = Math.max(fromMs, Math.max(startMs, mission.startsMs()));
    toMs = Math.min(toMs, endMs);
    if (tolerance.isNone() || fromMs >= toMs || !areAPair(one, startMs, other, startMs)) {
      return false;
    }
    if (rule.narrowing().narrows(place)) {
      RangeSet both = counted(one, fromMs, toMs).sharedWith(counted(other, fromMs, toMs));
      if (both.isEmpty()) {
        return false;
      }
      fromMs = both.first(0);
      toMs = both.max() + 1;
    }
    double oneM = one.travelM(fromMs, toMs, tolerance.clockMs());
    double otherM = other.travelM(fromMs, toMs, tolerance.clockMs());
    return one.wayM() <= oneM
        && other.wayM() <= otherM
        && one.groundGapM(other) - oneM - otherM - 2 * tolerance.outerFixM() < spacing.groundM()
        && one.heightGapM(other) - oneM - otherM - 2 * tolerance.heightM() < spacing.verticalM();
  }

  private boolean areAPair(Whereabouts one, long oneMs, Whereabouts other, long otherMs) {
    return one.agent() != other.agent()
        && (between.isEmpty()
            || areBetween(
                between,
                mission.rosterHistory(one.agent()).at(oneMs),
                mission.rosterHistory(other.agent()).at(otherMs)));
  }

  /** Whether one has the first of the two tags, and the other the second. */
  static boolean areBetween(List<String> tags, AgentSpec one, AgentSpec other) {
    List<String> first = tags.subList(0, 1);
    List<String> second = tags.subList(1, 2);
    return (one.hasAnyOf(first) && other.hasAnyOf(second))
        || (one.hasAnyOf(second) && other.hasAnyOf(first));
  }
}
