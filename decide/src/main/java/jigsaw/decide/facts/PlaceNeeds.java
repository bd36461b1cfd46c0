package jigsaw.decide.facts;

import java.util.function.LongConsumer;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;

/** Adds the evidence that some of one place's windows rest on to what must not expire. */
record PlaceNeeds(Rule rule, int place, PlaceState state, NeededEvidence needs) {
  /** That of these windows stays for good. */
  void keep(RangeSet reserved) {
    long lookbackMs = rule.lookbackMs();
    for (int i = 0; i < reserved.rangeCount(); i++) {
      needs.keep(
          rule.mission().startOf(reserved.first(i) - 1) - lookbackMs,
          rule.mission().endOf(reserved.last(i) + 1));
      keepPiecesAcross(reserved.first(i));
      keepPiecesAcross(reserved.last(i) + 1);
    }
  }

  /** That of this window and the later ones is needed for now. */
  void holdFrom(long keptFrom, LongConsumer nearby) {
    long keptFromMs = rule.mission().startOf(keptFrom);
    if (keptFromMs < rule.span(place).toMs()) {
      nearby.accept(keptFromMs - rule.lookbackMs());
    }
    state.forEachEarlierPiece(
        keptFromMs,
        (events, lasting) -> {
          if (lasting && keptFromMs < rule.span(place).toMs()) {
            needs.holdFrom(events.agent(), events.first());
          }
        });
  }

  /** A Violation names the whole of a stay, even what came after its cell was removed. */
  private void keepPiecesAcross(long window) {
    state.forEachEarlierPiece(
        rule.mission().startOf(window),
        (events, lasting) -> {
          if (lasting) {
            needs.keep(events);
          }
        });
  }
}
