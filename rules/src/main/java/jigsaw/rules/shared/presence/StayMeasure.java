package jigsaw.rules.shared.presence;

import java.util.Collection;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.PlaceState;

/**
 * How a rule that looks back weighs presence. Each set of times is the milliseconds in which one
 * agent was inside. More presence must never undo a breach.
 */
public interface StayMeasure {
  /** The instants at which the bound is broken, from {@code fromMs} up to {@code toMs}. */
  RangeSet breaches(Collection<RangeSet> inside, Bound bound, long fromMs, long toMs);

  /**
   * The instants at which the bound is not reached, though all the presence that they rest on lies
   * in the demanded times.
   */
  RangeSet shortfalls(Collection<RangeSet> inside, Bound bound, RangeSet demanded);

  /** The start of the presence on which a breach at that instant rests. */
  long restsFromMs(long brokenMs);

  /** And its end. */
  long restsToMs(long brokenMs);

  /** The last instant at which a breach can rest on presence that ends then. */
  long lastRestingOnMs(long presenceToMs);

  PlaceState.Usage usage(Collection<RangeSet> inside, Bound bound, long nowMs);
}
