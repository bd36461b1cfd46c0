package jigsaw.shard.commit;

import java.util.function.IntToLongFunction;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Tells a cluster that is behind with its markers from a fleet that has gone dark. In both, most
 * places are still open 2 s after a window's end. But where seals keep coming late, nearly all of
 * those places are about to be Clear, and an Unknown for each would put the cluster further behind.
 * So those Unknowns wait.
 *
 * <p>Late seals alone do not show that the cluster is at fault, as they also come whenever a part
 * of a jam lifts. So nothing waits unless this node is itself behind with its evidence.
 *
 * <p>It looks at a sample of the agents, and sets only the pace.
 */
final class LateMarkers {
  /** By then a cluster that keeps up has nearly all of a window's markers. */
  private static final long LATE_MS = Verdict.OVERDUE_MS - 400;

  private static final long LOOK_EVERY_MS = 200;
  private static final int SAMPLE = 256;

  /** Fewer unsealed agents than this cause no flood, whatever the size of the fleet. */
  private static final int LEAST_UNSEALED = 500;

  /** An agent that has been unsealed for longer is dark, and not late. */
  private static final long DARK_MS = 60_000;

  /** Unknowns wait no longer than this, and then have their turn for a while. */
  private static final long MOST_HOLD_MS = 15_000;

  private static final long TURN_MS = 2000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private long lookedMs = NEVER;
  private long window = -1;

  /**
   * The windows that the sample owed through {@link #window} at the first look, or at the last
   * news.
   */
  private long owed;

  private boolean manyAreUnsealed;
  private long lateSealsMs = NEVER;
  private long holdingSinceMs = NEVER;
  private long nodeBehindMs = NEVER;

  /**
   * Call it often.
   *
   * @param sealedMs gives the time through which an agent is sealed
   */
  void look(Mission mission, IntToLongFunction sealedMs, boolean nodeIsBehind, long nowMs) {
    nodeBehindMs = nodeIsBehind ? nowMs : nodeBehindMs;
    long latest = mission.windowOf(nowMs - LATE_MS) - 1;
    int agents = mission.agents().size();
    boolean due =
        latest != window || (manyAreUnsealed && Math.abs(nowMs - lookedMs) >= LOOK_EVERY_MS);
    if (!due || agents < LEAST_UNSEALED || latest < mission.firstWindow()) {
      return;
    }
    int step = Math.ceilDiv(agents, SAMPLE);
    int unsealed = 0;
    long nowOwed = 0;
    for (int agent = 0; agent < agents; agent += step) {
      long throughMs = Math.max(sealedMs.applyAsLong(agent), mission.startsMs());
      if (throughMs < mission.endOf(latest) && throughMs > mission.endOf(latest) - DARK_MS) {
        unsealed += step;
        nowOwed += step * (latest + 1 - mission.windowOf(throughMs));
      }
    }
    // A few late seals come all the time, as single agents' jams end.
    boolean manyCame = latest == window && owed - nowOwed >= agents / 20;
    lateSealsMs = manyCame ? nowMs : lateSealsMs;
    owed = manyCame || latest != window ? nowOwed : owed;
    window = latest;
    lookedMs = nowMs;
    manyAreUnsealed = unsealed >= Math.max(LEAST_UNSEALED, agents / 5);
    // Markers that were late in the last window will be as late in this one.
    boolean behind =
        manyAreUnsealed && nowMs - lateSealsMs < mission.windowMs() + Verdict.OVERDUE_MS;
    if (!behind) {
      holdingSinceMs = NEVER;
    } else if (nowMs - holdingSinceMs >= MOST_HOLD_MS + TURN_MS) {
      holdingSinceMs = nowMs;
    }
  }

  boolean holdsUnknowns(long nowMs) {
    return nowMs - holdingSinceMs < MOST_HOLD_MS && nowMs - nodeBehindMs < Verdict.OVERDUE_MS;
  }
}
