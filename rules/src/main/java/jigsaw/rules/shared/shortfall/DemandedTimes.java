package jigsaw.rules.shared.shortfall;

import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;

/** When a rule with a least number demands it. */
public final class DemandedTimes {
  private DemandedTimes() {}

  /**
   * The milliseconds of {@code [fromMs, toMs)} that lie in the mission and in the place's hours.
   * There are none at another region's place.
   */
  public static RangeSet of(Rule rule, int place, long fromMs, long toMs) {
    Mission mission = rule.mission();
    long firstMs = Math.max(fromMs, mission.startsMs());
    long lastMs = Math.min(toMs, mission.endsMs()) - 1;
    return firstMs > lastMs || !PlaceHome.of(rule, place).provesShortfalls()
        ? new RangeSet()
        : rule.narrowing().hours(place, firstMs, lastMs);
  }

  /**
   * The last second of each lookback that ends on a whole second and lies wholly in these times.
   * Pieces count only in the hours, so a lookback that reached outside them would be too short.
   */
  public static RangeSet lastSecondsOfLookbacks(RangeSet times, long withinMs) {
    RangeSet instants = new RangeSet();
    for (int i = 0; i < times.rangeCount(); i++) {
      long firstEndMs = Math.ceilDiv(times.first(i) + withinMs, 1000) * 1000;
      instants.add(firstEndMs - 1000, (times.last(i) + 1) / 1000 * 1000 - 1);
    }
    return instants;
  }

  /** The windows that hold any of the instants. */
  public static RangeSet windowsOf(RangeSet instants, Mission mission) {
    RangeSet windows = new RangeSet();
    for (int i = 0; i < instants.rangeCount(); i++) {
      windows.add(mission.windowOf(instants.first(i)), mission.windowOf(instants.last(i)));
    }
    return windows;
  }
}
