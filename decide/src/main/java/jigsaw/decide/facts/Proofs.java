package jigsaw.decide.facts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.core.verdict.EventRange;
import jigsaw.decide.gaps.ProvedRun;

/** Joins the proofs of neighbouring windows. */
final class Proofs {
  private Proofs() {}

  /**
   * A run ends at about {@link Proof#MOST_JOINED_RANGES}.
   *
   * @param settledTo one of settled windows also ends here. Its events decide who is blamed
   */
  static List<ProvedRun> joined(Collection<ProvedRun> inOrder, long settledTo) {
    List<ProvedRun> parts = List.copyOf(inOrder);
    List<ProvedRun> runs = new ArrayList<>();
    Set<EventRange> events = new HashSet<>();
    for (int first = 0, i = 0; i < parts.size(); i++) {
      ProvedRun part = parts.get(i);
      events.addAll(part.events());
      if (i + 1 == parts.size()
          || parts.get(i + 1).from() != part.to()
          || (part.from() < settledTo && settledTo <= part.to())
          || events.size() > ProvedRun.MOST_JOINED_RANGES + 2 * part.events().size()) {
        runs.add(new ProvedRun(parts.get(first).from(), part.to(), EventRange.joined(events)));
        events.clear();
        first = i + 1;
      }
    }
    return runs;
  }
}
