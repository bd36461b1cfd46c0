package jigsaw.rules.occupancy;

import java.util.Collection;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.PlaceState;
import jigsaw.rules.shared.presence.Headcount;
import jigsaw.rules.shared.presence.StayMeasure;

/**
 * Finds where a cell has held too many or too few agents, whoever they were, for so long without a
 * break.
 */
record Dwell(long forMs) implements StayMeasure {
  @Override
  public RangeSet breaches(Collection<RangeSet> inside, Bound bound, long fromMs, long toMs) {
    return lasting(new Headcount(inside).above(bound.most())).within(fromMs, toMs - 1);
  }

  @Override
  public RangeSet shortfalls(Collection<RangeSet> inside, Bound bound, RangeSet demanded) {
    return lasting(demanded.minus(new Headcount(inside).above(bound.most())));
  }

  private RangeSet lasting(RangeSet times) {
    RangeSet broken = new RangeSet();
    for (int i = 0; i < times.rangeCount(); i++) {
      broken.add(times.first(i) + forMs, times.last(i));
    }
    return broken;
  }

  @Override
  public long restsFromMs(long brokenMs) {
    return brokenMs - forMs;
  }

  @Override
  public long restsToMs(long brokenMs) {
    return brokenMs + 1;
  }

  @Override
  public long lastRestingOnMs(long presenceToMs) {
    return presenceToMs + forMs - 1;
  }

  @Override
  public PlaceState.Usage usage(Collection<RangeSet> inside, Bound bound, long nowMs) {
    long heads = inside.stream().filter(times -> times.contains(nowMs)).count();
    return new PlaceState.Usage(heads, bound.breaksAt(), bound.most() > 0 && heads >= bound.most());
  }
}
