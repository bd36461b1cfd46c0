package jigsaw.decide.settle;

import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.Losses;

/** Which of one place's reserved windows are to be settled anew, as lost agents' spools turn up. */
final class Resettlements {
  private Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final RangeSet reserved;
  private final RangeSet namedAsLost = new RangeSet();
  private final RangeSet due = new RangeSet();

  Resettlements(Rule rule, int place, FleetCoverage coverage, RangeSet reserved) {
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.reserved = reserved;
  }

  void follow(Rule next) {
    rule = next;
  }

  /** The live set of the agents that the records of reserved windows name as declared lost. */
  RangeSet namedAsLost() {
    return namedAsLost;
  }

  /** The live set of windows. The caller takes each out once it is judged and at hand. */
  RangeSet due() {
    return due;
  }

  void findDue() {
    RangeSet found = namedAsLost.copy();
    for (long from = reserved.nextPresent(0); from != Long.MAX_VALUE; ) {
      Losses losses = coverage.losses(rule, place, from);
      long to = Math.max(from + 1, Math.min(reserved.nextAbsent(from), losses.to()));
      losses.missing().forEach(gap -> found.remove(gap.agent(), gap.agent()));
      if (losses.missing().isEmpty()) {
        due.add(from, to - 1);
      }
      from = reserved.nextPresent(to);
    }
    if (!found.isEmpty()) {
      due.addAll(reserved);
    }
    for (int i = 0; i < found.rangeCount(); i++) {
      namedAsLost.remove(found.first(i), found.last(i));
    }
  }
}
