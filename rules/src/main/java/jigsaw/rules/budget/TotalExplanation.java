package jigsaw.rules.budget;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/** Measures a broken budget by giving its events to a zone's state, as a shard was given totals. */
final class TotalExplanation extends Explanation {
  TotalExplanation(Rule rule) {
    super(rule);
  }

  /** A lookback that ends at this time, and what was emitted in it. */
  private record Lookback(long toMs, long total) {}

  /** Only the fullest lookback counts, so that the pieces add up to the measure. */
  @Override
  public Proof inTime(Verdict violation, List<Piece> pieces) {
    Map<Long, Long> bySecond = new HashMap<>();
    pieces.forEach(piece -> bySecond.merge(piece.timeMs() / 1000, piece.amount(), Amounts::plus));
    Lookback fullest = fullestIn(violation, bySecond);
    return rule.bound(violation.place()).isBrokenBy(fullest.total)
        ? new Proof(violation.events(), fullest.toMs - rule.withinMs(), fullest.toMs)
        : super.inTime(violation, pieces);
  }

  @Override
  public Optional<Measure> ofViolation(Verdict violation, EventLookup lookup) {
    int zone = violation.place();
    Map<Long, Long> bySecond = new HashMap<>();
    for (EventRange range : violation.events()) {
      lookup.read(
          range,
          event -> {
            if (tells(range.agent(), event, zone)) {
              bySecond.merge(event.timeMs() / 1000, rule.filter().amountOf(event), Amounts::plus);
            }
          });
    }
    long most = fullestIn(violation, bySecond).total;
    Bound bound = rule.bound(zone);
    return bound.isBrokenBy(most)
        ? Optional.of(
            Measure.of(
                (double) most,
                (double) bound.breaksAt(),
                "its events add up to %,d within %s, and the total must stay under %,d",
                most,
                DurationText.of(rule.withinMs()),
                bound.breaksAt()))
        : Optional.empty();
  }

  private Lookback fullestIn(Verdict violation, Map<Long, Long> bySecond) {
    int zone = violation.place();
    ZoneState state = new ZoneState(rule, zone);
    bySecond.forEach(
        (second, total) ->
            state.merge(new SquadTotal(rule.index(), zone, 0, second, total, 0), (_, _) -> {}));
    Lookback fullest = new Lookback(violation.toMs(), 0);
    for (long timeMs = violation.fromMs(); timeMs < violation.toMs(); timeMs += 1000) {
      long total = state.usedBy(timeMs / 1000);
      fullest = total > fullest.total ? new Lookback(timeMs + 1000, total) : fullest;
    }
    return fullest;
  }
}
