package jigsaw.rules.sequence;

import java.util.stream.IntStream;
import jigsaw.core.log.EventView;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.Mission;

/**
 * A place's news has the seconds of a few deeds: for each number of first steps, the two latest
 * runs through them. The second run is for a next step that falls into the very second in which the
 * first ends. A key says which run and step it is, and any item of a step may serve any run.
 */
record StepPrecheck(StepSummary summary) implements Precheck {
  private static final int RUNS = 2;

  /** An agent may have to wait this long for routine news. */
  private static final long ROUTINE_SECONDS = 3;

  /** The deeds of a place. */
  interface Deeds {
    /** The last second before that one in which the step was taken, or a negative number. */
    long before(int step, long second);
  }

  /** Adds to the news the runs that a last step could complete from that time on. */
  PlaceNews tell(Deeds deeds, long nowMs, PlaceNews news) {
    for (int count = 1; count < summary.steps().count(); count++) {
      long toSecond = Mission.NO_END / 1000;
      for (int run = 0; run < RUNS; run++) {
        long[] seconds = latestRun(deeds, count, toSecond, nowMs / 1000);
        for (int step = 0; step < seconds.length; step++) {
          news.raise((long) (count * RUNS + run) * SequenceType.MOST_STEPS + step, seconds[step]);
          toSecond = seconds[step];
        }
      }
    }
    return news;
  }

  @Override
  public void add(int agent, EventView action, PlaceNews news) {
    int taken = stepsOf(agent, action);
    long own = action.timeMs() / 1000;
    Deeds known = deedsIn(news);
    Deeds all =
        (step, second) ->
            Math.max(
                known.before(step, second),
                (taken >> step & 1) != 0 && own < second ? own : SequenceState.NO_SECOND);
    news.merge(tell(all, action.timeMs(), new PlaceNews()), news.version());
  }

  @Override
  public boolean wouldBreak(int agent, EventView action, int place, PlaceNews news) {
    int last = summary.steps().count() - 1;
    long second = action.timeMs() / 1000;
    return (stepsOf(agent, action) >> last & 1) != 0
        && latestRun(deedsIn(news), last, second, second).length == last;
  }

  @Override
  public long lapsesMs(long key, long second) {
    return summary.lastAffectedMs(1000 * second);
  }

  /** A step that is only taken again can wait, while the run that was told lasts. */
  @Override
  public Urgency urgency(int place, PlaceNews told, PlaceNews latest, long nowMs) {
    long second = nowMs / 1000;
    for (int count = 1; count < summary.steps().count(); count++) {
      if (latestRun(deedsIn(latest), count, Mission.NO_END / 1000, second).length
          > latestRun(deedsIn(told), count, second + 1, second + ROUTINE_SECONDS).length) {
        return Urgency.NOW;
      }
    }
    return Urgency.SOON;
  }

  /**
   * The seconds of the latest deeds that take so many first steps in order before {@code toSecond},
   * and that still count for a last step in {@code lastSecond}. It is empty if there are none.
   */
  private long[] latestRun(Deeds deeds, int count, long toSecond, long lastSecond) {
    long[] seconds = new long[count];
    for (int step = count - 1; step >= 0; step--) {
      seconds[step] = deeds.before(step, step == count - 1 ? toSecond : seconds[step + 1]);
      if (seconds[step] < Math.max(0, lastSecond - summary.spanS())) {
        return new long[0];
      }
    }
    return seconds;
  }

  private int stepsOf(int agent, EventView action) {
    return summary.steps().certain(summary.steps().possible(agent, action), action);
  }

  private static Deeds deedsIn(PlaceNews news) {
    return (step, second) ->
        IntStream.range(0, news.size())
            .filter(i -> news.keyAt(i) % SequenceType.MOST_STEPS == step)
            .mapToLong(news::valueAt)
            .filter(taken -> taken < second)
            .max()
            .orElse(SequenceState.NO_SECOND);
  }
}
