package jigsaw.core.rule.budget;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.DurationText;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/** Measures a broken budget by giving its events to a zone's state, as a shard was given totals. */
final class TotalExplanation extends Explanation {
  TotalExplanation(Rule rule) {
    super(rule);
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
    ZoneState state = new ZoneState(rule, zone);
    bySecond.forEach(
        (second, total) ->
            state.merge(new SquadTotal(rule.index(), zone, 0, second, total, 0), (_, _) -> {}));
    long most = 0;
    for (long timeMs = violation.fromMs(); timeMs < violation.toMs(); timeMs += 1000) {
      most = Math.max(most, state.usage(timeMs).used());
    }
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
}
