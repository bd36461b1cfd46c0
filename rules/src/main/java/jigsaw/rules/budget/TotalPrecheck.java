package jigsaw.rules.budget;

import java.util.function.LongBinaryOperator;
import jigsaw.core.log.EventView;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;

/**
 * A zone's news has its total for each period of the lookback, under that period's first second. A
 * period is a second, unless the lookback is long. It counts only while all of it is in the
 * lookback, so the sum is never too high.
 */
record TotalPrecheck(Rule rule) implements Precheck {
  private static final int MOST_PERIODS = 120;

  /** An agent may have to wait this long for routine news. */
  private static final long ROUTINE_MS = 3000;

  private static final int STEADY_PERIODS = 3;

  /** A gain is urgent if it exceeds the usual by such a part of the budget, or of what is left. */
  private static final int PARTS_OF_BUDGET = 100;

  private static final int PARTS_OF_ROOM = 16;

  /** {@code sums} gives the total from one second up to another. */
  PlaceNews newsOf(LongBinaryOperator sums, long nowMs) {
    PlaceNews news = new PlaceNews();
    long length = periodSeconds();
    long first = Math.ceilDiv(nowMs / 1000 + 1 - rule.withinMs() / 1000, length) * length;
    for (long second = Math.max(0, first); second <= nowMs / 1000 + 1; second += length) {
      news.raise(second, sums.applyAsLong(second, second + length));
    }
    return news;
  }

  @Override
  public void add(int agent, EventView action, PlaceNews news) {
    long period = action.timeMs() / 1000 / periodSeconds() * periodSeconds();
    news.raise(period, Amounts.plus(news.get(period), rule.filter().amountOf(action)));
  }

  @Override
  public boolean wouldBreak(int agent, EventView action, int zone, PlaceNews news) {
    long amount = rule.filter().amountOf(action);
    return amount > 0
        && rule.bound(zone).isBrokenBy(Amounts.plus(usedAt(action.timeMs(), news), amount));
  }

  @Override
  public long lapsesMs(long second, long total) {
    return rule.lastAffectedMs(1000 * second);
  }

  /** A busy zone's total moves all the time, and telling each step would wake all its agents. */
  @Override
  public Urgency urgency(int zone, PlaceNews told, PlaceNews latest, long nowMs) {
    long budget = rule.bound(zone).breaksAt();
    if (usedAt(nowMs + ROUTINE_MS, told) >= budget) {
      return Urgency.SOON;
    }
    long gain = 0;
    for (int i = 0; i < latest.size(); i++) {
      gain = Amounts.plus(gain, Math.max(0, latest.valueAt(i) - told.get(latest.keyAt(i))));
    }
    long room = budget - usedAt(nowMs, told);
    long usual = Amounts.times(steadyRate(told, nowMs), ROUTINE_MS / 1000);
    long notable = Math.min(budget / PARTS_OF_BUDGET, room / PARTS_OF_ROOM);
    return gain - notable >= usual || room - usual <= gain ? Urgency.NOW : Urgency.SOON;
  }

  /** What the zone has lately gained in a second, leaving out a burst or two. */
  private long steadyRate(PlaceNews news, long nowMs) {
    long length = periodSeconds();
    long lastWhole = (nowMs - ROUTINE_MS) / 1000 / length - 1;
    long least = Long.MAX_VALUE;
    for (long period = lastWhole; period > lastWhole - STEADY_PERIODS; period--) {
      least = Math.min(least, news.get(period * length));
    }
    return least / length;
  }

  private long usedAt(long timeMs, PlaceNews news) {
    long used = 0;
    for (int i = 0; i < news.size(); i++) {
      if (news.keyAt(i) <= timeMs / 1000 && lapsesMs(news.keyAt(i), 0) >= timeMs) {
        used = Amounts.plus(used, news.valueAt(i));
      }
    }
    return used;
  }

  private long periodSeconds() {
    return Math.ceilDiv(rule.withinMs() / 1000, MOST_PERIODS);
  }
}
