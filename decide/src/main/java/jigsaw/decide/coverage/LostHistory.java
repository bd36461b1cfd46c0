package jigsaw.decide.coverage;

import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;

/**
 * When history was lost. An agent that is stood down or off owes nothing, but if it acted all the
 * same, the breach may have been shown and lost. So no window from before a loss is Clear in its
 * reach until it has sealed that time.
 *
 * @param ownTimes the whole windows, in milliseconds, of which this shard has lost its records
 * @param othersUntilMs by other region that has lost history, the end of the last such window
 */
public record LostHistory(RangeSet ownTimes, Map<String, Long> othersUntilMs) {
  public static final LostHistory NONE = new LostHistory(new RangeSet(), Map.of());

  /**
   * The end of the last window of which the agent's home may have lost evidence, or 0. Regions are
   * often restored together, so a loss here counts for guests too.
   */
  long untilMs(Mission mission, int agent) {
    long untilMs =
        Math.max(
            ownTimes.isEmpty() ? 0 : ownTimes.max() + 1,
            mission.isGuest(agent)
                ? othersUntilMs.getOrDefault(mission.homeOfAgent(agent), 0L)
                : 0);
    return Math.min(untilMs, mission.endOf(mission.lastWindow()));
  }

  static long owedUntilMs(Coverage entry, long lostUntilMs, Mission mission) {
    return Math.min(lostUntilMs, mission.service(entry.agent()).leavesMs());
  }

  static boolean isUnmarked(Coverage entry, long lostUntilMs, Mission mission) {
    return entry.markedEndMs() < owedUntilMs(entry, lostUntilMs, mission);
  }

  /** All that a fold's entry has not marked. */
  public static Missing missingOf(Coverage entry, Mission mission) {
    return entry
        .withoutExemptions(mission, 0)
        .missingAs(
            mission.service(entry.agent()).lost()
                ? Missing.Cause.DECLARED_LOST
                : Missing.Cause.HISTORY_LOST);
  }
}
