package jigsaw.core.spec;

import java.util.List;
import java.util.Map;

/**
 * How a mission has changed while it ran. Nothing is ever taken out of a mission's lists, so an
 * index means the same in every version.
 *
 * @param changesFromMs for each change, the window from which it applies; {@link Mission#NO_END}
 *     for one that only ends an agent's service or revokes a key, and so alters nothing that is
 *     folded
 * @param services by agent, where it is not {@link ServicePeriod#WHOLE}
 * @param revocations by agent, for those that have had a key revoked
 */
public record MissionHistory(
    List<Long> changesFromMs,
    Map<Integer, ServicePeriod> services,
    Map<Integer, Revocation> revocations) {
  public static final MissionHistory NONE = new MissionHistory(List.of(), Map.of(), Map.of());

  /** Whether a key of the agent was revoked after the given version. */
  public boolean revokesAfter(int changeNumber, int agent) {
    Revocation revocation = revocations.isEmpty() ? null : revocations.get(agent);
    return revocation != null && revocation.changeNumber() > changeNumber;
  }

  /** The time before which the given version and this one read every event alike. */
  public long agreesWithUntilMs(int changeNumber) {
    long untilMs = Mission.NO_END;
    for (int later = changeNumber; later < changesFromMs.size(); later++) {
      untilMs = Math.min(untilMs, changesFromMs.get(later));
    }
    return untilMs;
  }

  /** The window from which the latest change of rules, places or the roster applies, or 0. */
  public long latestFromMs() {
    return changesFromMs.stream().filter(ms -> ms != Mission.NO_END).reduce(0L, Math::max);
  }
}
