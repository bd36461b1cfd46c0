package jigsaw.rules.budget;

import java.util.Collection;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.PlaceState;
import jigsaw.rules.shared.presence.Headcount;
import jigsaw.rules.shared.presence.StayMeasure;
import jigsaw.rules.shared.shortfall.DemandedTimes;

/**
 * Adds up agents' time in a zone, to the millisecond, over each lookback that ends on a whole
 * second.
 */
record TimeSpent(long withinMs, WarnShare warn) implements StayMeasure {
  /** A lookback stands for the instants of its last second. */
  @Override
  public RangeSet breaches(Collection<RangeSet> inside, Bound bound, long fromMs, long toMs) {
    RangeSet broken = new RangeSet();
    long budgetMs = Amounts.times(bound.breaksAt(), 1000);
    Headcount heads = new Headcount(inside);
    for (long endMs = fromMs - Math.floorMod(fromMs, 1000) + 1000; endMs < toMs + 1000; ) {
      long lackingMs = budgetMs - heads.totalMs(endMs - withinMs, endMs);
      // The total changes by no more than a second for each agent and second.
      long sameMs =
          Math.max(
              Math.abs(lackingMs) / Math.max(1, inside.size()),
              heads.steadyForMs(endMs - withinMs, endMs));
      long stepMs = Math.clamp(sameMs, 1000, Math.max(1000, toMs + 1000 - endMs)) / 1000 * 1000;
      if (lackingMs <= 0) {
        broken.add(endMs - 1000, endMs + stepMs - 1001);
      }
      endMs += stepMs;
    }
    return broken;
  }

  @Override
  public RangeSet shortfalls(Collection<RangeSet> inside, Bound bound, RangeSet demanded) {
    RangeSet judged = DemandedTimes.lastSecondsOfLookbacks(demanded, withinMs);
    return judged.isEmpty()
        ? judged
        : judged.minus(breaches(inside, bound, judged.first(0), judged.max() + 1));
  }

  @Override
  public long restsFromMs(long brokenMs) {
    return brokenMs - Math.floorMod(brokenMs, 1000) + 1000 - withinMs;
  }

  @Override
  public long restsToMs(long brokenMs) {
    return restsFromMs(brokenMs) + withinMs;
  }

  @Override
  public long lastRestingOnMs(long presenceToMs) {
    return Math.floorDiv(presenceToMs + withinMs - 1, 1000) * 1000 - 1;
  }

  @Override
  public PlaceState.Usage usage(Collection<RangeSet> inside, Bound bound, long nowMs) {
    long used = new Headcount(inside).totalMs(nowMs - withinMs, nowMs) / 1000;
    return warn.usage(used, bound.breaksAt());
  }
}
