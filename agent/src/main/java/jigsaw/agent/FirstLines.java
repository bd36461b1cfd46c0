package jigsaw.agent;

import java.util.HashMap;
import java.util.Map;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;

/**
 * A line that waits for the cluster's time is answered before {@link Sources} judges it. This
 * foresees which of a new source's first lines will lose their time, so that none is called
 * recorded.
 */
final class FirstLines {
  private final Staging staging;
  private final ClockChanges forecast;
  private final Map<String, Long> wordsMs = new HashMap<>(0);

  FirstLines(Staging staging, RobotClock clock) {
    this.staging = staging;
    forecast = new ClockChanges(staging.firstSetting(clock.setting()));
    forecast.restart(clock.steadyMs());
  }

  /** Takes each accepted line, on the steady clock, before it is remembered as seen. */
  boolean losesTime(Line line) {
    String name = line.source();
    boolean first =
        line.isNumbered()
            && staging.source(name) == null
            && staging.seen(name).isEmpty()
            && !wordsMs.containsKey(name);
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
}
