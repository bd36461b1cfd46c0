package jigsaw.control.orders;

import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.core.change.Stale;
import jigsaw.core.change.Staleness;
import jigsaw.core.spec.Mission;

/**
 * The windows that every shard must hold undecided before an order commits. {@link Mission#NO_END}
 * stands for none.
 *
 * @param changeFromMs where a change of rules, places or the roster, or a new plan, begins. It
 *     cannot be made once that window is decided
 * @param endFromMs the first window that must be judged with a new end of service. The end itself
 *     may lie earlier, as the operator's word on the past
 */
public record FenceNeed(long changeFromMs, long endFromMs) {
  /**
   * A revocation needs none: it must not wait for a shard that is away, and every Clear that rested
   * on the stolen key is marked afterwards.
   */
  public static FenceNeed of(Configuration base, Configuration next, long nowMs) {
    Mission before = base.mission();
    long endFromMs = Mission.NO_END;
    for (Stale stale : Staleness.between(before, next.mission())) {
      if (stale instanceof Stale.ServiceEnded) {
        endFromMs = Math.min(endFromMs, firstUnjudgedMs(before, stale.fromMs(), nowMs));
      }
    }
    long changeFromMs = next.mission().history().agreesWithUntilMs(before.changeNumber());
    for (Plan plan : next.plans()) {
      if (plan.id() > base.revision()) {
        changeFromMs = Math.min(changeFromMs, plan.fromMs());
      }
    }
    return new FenceNeed(changeFromMs, endFromMs);
  }

  /** Shards judge a window from the middle of the one before. */
  private static long firstUnjudgedMs(Mission mission, long fromMs, long nowMs) {
    return fromMs > nowMs + mission.windowMs() / 2
        ? fromMs
        : mission.edgeFrom(MissionChanges.soonMs(mission, nowMs));
  }

  public long fromMs() {
    return Math.min(changeFromMs, endFromMs);
  }
}
