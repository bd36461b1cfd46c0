package jigsaw.agent;

import java.util.HashMap;
import java.util.Map;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.SourceState;

/**
 * A line that was kept for sending again may be dated by the robot's clock as it was before that
 * was set. So when the clock has been set since a source last spoke of the present, its next lines
 * get all the time that they could have, until one is clearly new.
 */
final class ClockChanges {
  /** Lines that were kept come in a burst. One that is dated this much later is a new one. */
  private static final long BURST_MS = 1000;

  /** A line that comes within this of its time seems to speak of the present. */
  static final long FRESH_MS = 300;

  /** A source that is heard at least this often has kept no lines. */
  private static final long UNHEARD_MS = 1500;

  /** A kept line is taken to lie at most this far behind its source's last word. */
  static final long MOST_LATE_MS = 60_000;

  private static final long NEVER = Long.MIN_VALUE;

  /** From the first line that came by another clock until one that is clearly new. */
  private static final class Change {
    final long seenMs;
    final long lastWordMs;

    /** Lines have been kept through a silence, in which the clock may have been set many times. */
    boolean kept;

    /** The time that a fresh sign of life gave. A greeting borrows that of the first kept line. */
    long greetedMs = NEVER;

    Change(long seenMs, long lastWordMs) {
      this.seenMs = seenMs;
      this.lastWordMs = lastWordMs;
    }
  }

  /**
   * @param line with all the time that it could have
   * @param isNew it shows that its source has no lines left from before the clock was last set
   */
  record Judged(Line line, boolean clockWasSet, boolean isNew) {}

  private final Map<String, Change> changes = new HashMap<>(0);
  private final long firstSetting;
  private long startMs;

  ClockChanges(long firstSetting) {
    this.firstSetting = firstSetting;
  }

  void restart(long timeMs) {
    startMs = timeMs;
    changes.clear();
  }

  Judged judge(Line line, SourceState source, boolean isFirstWord) {
    Line.Timing timing = line.timing();
    boolean told = line.ownTime() && line.isDated() && timing.ageMs() != Line.Timing.UNTOLD;
    boolean fresh = told && timing.ageMs() <= FRESH_MS;
    boolean known = source.shiftMs() != SourceState.NO_SHIFT;
    // Nothing shows how the clock stood when a new source dated a line before the agent's start.
    boolean unwatched =
        isFirstWord ? line.timeMs() < startMs - FRESH_MS : changes.containsKey(source.name());
    long setting = known ? source.setting() : firstSetting;
    boolean set = line.ownTime() && (unwatched || !Boot.isSameSetting(setting, timing.setting()));
    if (!set || timing.corrected()) {
      changes.remove(source.name());
      boolean believed = known || fresh || timing.corrected() || !line.ownTime();
      return new Judged(line, set, told && believed);
    }
    long cameMs = line.timeMs() + Math.max(0, timing.ageMs());
    Change change =
        changes.computeIfAbsent(source.name(), _ -> new Change(cameMs, source.wordMs()));
    boolean endsSilence =
        (!known && cameMs == change.seenMs && change.greetedMs == NEVER)
            || cameMs - source.wordMs() > UNHEARD_MS;
    boolean borrowed = timing.saidMs() == change.greetedMs;
    boolean followsGreeting = change.greetedMs != NEVER && !borrowed && !endsSilence;
    boolean beganInSilence = !known || change.seenMs - change.lastWordMs > UNHEARD_MS;
    boolean isAction = line.hasEvent() && StandIns.isAction(line.event());
    change.greetedMs = fresh && line.isSignOfLife() ? timing.saidMs() : NEVER;
    change.kept |=
        (endsSilence && !fresh) || (beganInSilence && (isAction || (borrowed && line.hasEvent())));

    long earlierMs = timing.saidMs() + source.shiftMs();
    boolean fits =
        known
            && Math.abs(earlierMs - line.timeMs()) > 2 * RobotClock.SLACK_MS
            && earlierMs >= source.wordMs() - (change.kept ? MOST_LATE_MS : RobotClock.SLACK_MS)
            && earlierMs <= change.seenMs + RobotClock.SLACK_MS;
    boolean goesOn = fresh && !fits && !beganInSilence && !endsSilence && !change.kept;
    if (told && (followsGreeting || goesOn || line.timeMs() > change.seenMs + BURST_MS)) {
      changes.remove(source.name());
      return new Judged(line, true, true);
    } else if (!(fits || change.kept) || change.greetedMs != NEVER) {
      return new Judged(line, true, false);
    }
    long fromMs = Math.min(line.earliestMs(), fits ? earlierMs : Long.MAX_VALUE);
    long untilMs = change.kept ? cameMs : Math.clamp(earlierMs, line.timeMs(), cameMs);
    fromMs = change.kept ? Math.min(fromMs, change.lastWordMs) : fromMs;
    return new Judged(line.at(untilMs).spread(untilMs - fromMs), true, false);
  }
}
