package jigsaw.agent;

import java.util.HashMap;
import java.util.Map;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;

/**
 * A new source's first lines may be dated before the agent's start, by a clock that has been set
 * since. This keeps their time where the kernel rules that out. Otherwise it foresees which of them
 * will lose it, since a line that waits for the cluster's time is answered before {@link Sources}
 * judges it.
 */
final class FirstLines {
  private final Staging staging;
  private final ClockChanges forecast;
  private final Map<String, Long> wordsMs = new HashMap<>(0);
  private final long startSetting;
  private final long unsetSinceMs;

  FirstLines(Staging staging, RobotClock clock) {
    this.staging = staging;
    startSetting = clock.setting();
    unsetSinceMs = clock.origin().unsetSinceMs();
    forecast = new ClockChanges(staging.firstSetting(startSetting));
    forecast.restart(clock.steadyMs());
  }

  /**
   * The line as if it said {@code clock_set: 0}, if the kernel shows that. Its source's later lines
   * are then believed too. A socket's client gets no such help, as it keeps lines across a boot.
   */
  Line withKernelsWord(Line line) {
    Line.Timing timing = line.timing();
    boolean unset =
        line.claims().has(SourceClaims.Flag.PIPED)
            && timing.own()
            && !timing.corrected()
            && isFirst(line)
            && unsetSinceMs != Boot.UNTOLD
            && timing.saidMs() >= unsetSinceMs - ClockChanges.FRESH_MS
            && Boot.isSameSetting(startSetting, timing.setting());
    return unset ? line.onKernelsWord() : line;
  }

  /**
   * Takes a line with the cluster's time, and withdraws the kernel's word if the robot's clock has
   * proved wrong. The kernel knows only this boot, and a clock that begins each boot in the past
   * makes the lines of an earlier one look like those of this one.
   */
  static Line unlessClockIsWrong(Line line, long withinMs) {
    return line.claims().has(SourceClaims.Flag.KERNELS_WORD) && Math.abs(line.shiftMs()) > withinMs
        ? line.uncorrected()
        : line;
  }

  /** Takes each accepted line, on the steady clock, before it is remembered as seen. */
  boolean losesTime(Line line) {
    String name = line.source();
    boolean first = isFirst(line);
    Long wordMs = first ? Long.valueOf(0) : wordsMs.remove(name);
    if (wordMs == null) {
      return false;
    }
    ClockChanges.Judged judged =
        forecast.judge(line, SourceState.of(name, 0, wordMs, Concerns.ALL), first);
    if (judged.clockWasSet() && !judged.isNew()) {
      wordsMs.put(name, Math.max(wordMs, judged.line().earliestMs()));
    }
    return !judged.line().isDated();
  }

  private boolean isFirst(Line line) {
    String name = line.source();
    return line.isNumbered()
        && staging.source(name) == null
        && staging.seen(name).isEmpty()
        && !wordsMs.containsKey(name);
  }
}
