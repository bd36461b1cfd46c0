package jigsaw.operator.explain;

import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * What "now" means for verdicts: the latest window whose markers should have come.
 *
 * @param toMs that window's end; no later than the mission's start if there is none yet
 */
public record LatestWindow(Mission mission, long nowMs, long toMs) {
  private static final long GRACE_MS = 2000;

  public static LatestWindow of(Mission mission, long nowMs) {
    long endedMs = mission.startOf(mission.windowOf(nowMs - GRACE_MS));
    return new LatestWindow(mission, nowMs, Math.min(endedMs, mission.endOf(mission.lastWindow())));
  }

  public long fromMs() {
    return toMs - mission.windowMs();
  }

  /** Whether the verdict covers that window. */
  public boolean isIn(Verdict verdict) {
    return verdict.fromMs() < toMs && fromMs() < verdict.toMs();
  }
}
