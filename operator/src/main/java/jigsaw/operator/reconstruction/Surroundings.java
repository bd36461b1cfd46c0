package jigsaw.operator.reconstruction;

import java.util.List;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

/**
 * Whose tracks are wanted, over the times {@code [fromMs, toMs)}.
 *
 * @param centre agents that came near it are wanted; null if the incident has no known position
 * @param named these are wanted wherever they were
 */
public record Surroundings(long fromMs, long toMs, @Nullable Box centre, List<String> named) {
  static final int NEAR_M = 500;

  /** A track keeps one fix for each such share of the period. */
  private static final int STEPS = 600;

  long stepMs() {
    return Math.ceilDiv(toMs - fromMs, STEPS);
  }

  double distanceM(int latE7, int lonE7) {
    if (centre == null) {
      return Double.MAX_VALUE;
    }
    double middle = (centre.west() + centre.east()) / 2;
    double lon = middle + Geo.wrapped(lonE7 - middle);
    return Geo.distanceM(
        latE7,
        lon,
        Math.clamp(latE7, centre.south(), centre.north()),
        Math.clamp(lon, centre.west(), centre.east()));
  }

  /** Whether its top speed kept an agent with this fix away throughout the period. */
  boolean isBeyond(RosterHistory agent, Fix fix) {
    return isBeyond(agent, fix, Math.min(fromMs, fix.timeMs()));
  }

  /** The same from a time on, which is not after the fix. */
  boolean isBeyond(RosterHistory agent, Fix fix, long sinceMs) {
    long untilMs = Math.max(toMs, fix.timeMs());
    double reachM =
        Math.max(agent.furthestM(sinceMs, fix.timeMs()), agent.furthestM(fix.timeMs(), untilMs));
    // One that was stood down may have been carried.
    return !agent.service().standDowns().separate(sinceMs, untilMs)
        && distanceM(fix.latE7(), fix.lonE7()) > NEAR_M + reachM + fix.radiusM();
  }
}
