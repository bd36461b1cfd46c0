package jigsaw.decide.coverage;

import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Which of the mission's windows have got how far at one time. Each number is the first window that
 * has not.
 *
 * @param foreseen a window is judged from the middle of the one before, so that a Violation that
 *     carries on into it needs no work as it begins
 */
public record WindowProgress(long nowMs, long foreseen, long begun, long ended, long overdue) {

  public static WindowProgress at(Mission mission, long nowMs) {
    long first = mission.firstWindow();
    long end = mission.lastWindow() + 1;
    long current = mission.windowOf(nowMs);
    return new WindowProgress(
        nowMs,
        Math.clamp(mission.windowOf(nowMs + mission.windowMs() / 2) + 1, first, end),
        Math.clamp(current + 1, first, end),
        Math.clamp(current, first, end),
        Math.clamp(mission.windowOf(nowMs - Verdict.OVERDUE_MS), first, end));
  }

  /** The same, as if no window from the given one on had begun. */
  public WindowProgress before(long window) {
    return window >= foreseen
        ? this
        : new WindowProgress(
            nowMs,
            window,
            Math.min(begun, window),
            Math.min(ended, window),
            Math.min(overdue, window));
  }

  public boolean sameWindows(WindowProgress other) {
    return begun == other.begun && ended == other.ended;
  }

  /** When one of the numbers next changes. */
  public long nextChangeMs(Mission mission) {
    long end = mission.lastWindow() + 1;
    long foreseenMs =
        foreseen < end ? mission.startOf(foreseen) - mission.windowMs() / 2 : Long.MAX_VALUE;
    long beginsMs = begun < end ? mission.startOf(begun) : Long.MAX_VALUE;
    long endsMs = ended < end ? mission.endOf(ended) : Long.MAX_VALUE;
    long overdueMs = overdue < end ? mission.endOf(overdue) + Verdict.OVERDUE_MS : Long.MAX_VALUE;
    return Math.min(Math.min(foreseenMs, beginsMs), Math.min(endsMs, overdueMs));
  }
}
