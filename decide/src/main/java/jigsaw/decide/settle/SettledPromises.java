package jigsaw.decide.settle;

import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.decide.facts.BreachFinder;

/**
 * Has one place's settled windows weighed again when the promise of an off that kept them Unknown
 * is proved, or turns out to have ended.
 */
final class SettledPromises {
  private final boolean readsStays;
  private final long lookbackMs;
  private final BreachFinder findings;
  private final DoubtedWindows doubted;
  private final LongSupplier settledTo;

  /** Only the mission's windows are read, which no change alters. */
  private final Mission mission;

  SettledPromises(
      Rule rule, BreachFinder findings, DoubtedWindows doubted, LongSupplier settledTo) {
    this.readsStays = rule.filter().reads().position();
    this.lookbackMs = rule.lookbackMs();
    this.mission = rule.mission();
    this.findings = findings;
    this.doubted = doubted;
    this.settledTo = settledTo;
  }

  /** Is called before the fact is merged. Returns whether it ends a promise. */
  boolean heed(Fact fact) {
    if (!readsStays) {
      return false;
    }
    RangeSet ended = new RangeSet();
    RangeSet proved = new RangeSet();
    findings.state().findPromisesSettledBy(fact, addingTo(ended), addingTo(proved));
    weighAgain(ended);
    if (!proved.isEmpty()) {
      // A proved stay makes no near miss go away. Only a window that names the agent changes.
      weighAgain(proved.sharedWith(findings.reserved()));
    }
    return !ended.isEmpty();
  }

  /** See {@link PlaceState#endPromises}. Returns whether there were any. */
  boolean endSealed(IntToLongFunction sealedSeqs) {
    if (!readsStays) {
      return false;
    }
    RangeSet ended = new RangeSet();
    findings.state().endPromises(sealedSeqs, addingTo(ended));
    weighAgain(ended);
    return !ended.isEmpty();
  }

  /** The settled windows on which promises bear now. */
  RangeSet windows() {
    return findings.state().nearMisses().promisedWindows(0, settledTo.getAsLong());
  }

  void weighAgain(RangeSet windows) {
    if (!windows.isEmpty()) {
      RangeSet held = windows.within(0, settledTo.getAsLong() - 1).sharedWith(doubted.suspect());
      doubted.closed().addAll(held);
    }
  }

  private PlaceState.Span addingTo(RangeSet windows) {
    return (fromMs, throughMs) ->
        windows.add(mission.windowOf(fromMs), mission.windowOf(throughMs + lookbackMs));
  }
}
