package jigsaw.agent.link;

import jigsaw.core.log.RangeSet;

/**
 * Flagged events, each with its neighbours, as only consecutive events prove that an agent stayed.
 */
final class Stretches {
  /** Beyond this many stretches, the last one simply grows. */
  private static final int MAX_STRETCHES = 4096;

  private final int joinEvents;
  private final RangeSet events = new RangeSet();

  /** Flagged events this close share a stretch, which is cheaper than starting another frame. */
  Stretches(int joinEvents) {
    this.joinEvents = joinEvents;
  }

  void flag(long seq) {
    boolean join =
        !events.isEmpty()
            && (seq - events.max() <= joinEvents || events.rangeCount() >= MAX_STRETCHES);
    events.add(join ? events.max() : seq - 1, seq + 1);
  }

  void remove(RangeSet gone) {
    events.removeAll(gone);
  }

  long countIn(RangeSet waiting) {
    return events.size() - events.minus(waiting).size();
  }

  /** The first run that is in both, or an empty set. */
  RangeSet firstRunIn(RangeSet waiting) {
    long seq = 0;
    while (seq != Long.MAX_VALUE && !(events.contains(seq) && waiting.contains(seq))) {
      seq = events.nextPresent(waiting.nextPresent(seq));
    }
    return seq == Long.MAX_VALUE
        ? new RangeSet()
        : RangeSet.of(seq, Math.min(events.nextAbsent(seq), waiting.nextAbsent(seq)) - 1);
  }
}
