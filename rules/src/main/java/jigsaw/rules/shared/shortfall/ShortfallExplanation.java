package jigsaw.rules.shared.shortfall;

import java.util.List;
import java.util.Optional;
import jigsaw.core.log.Event;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/** A shortfall rests on what the sealed logs lack, so its events only show who was there. */
final class ShortfallExplanation extends Explanation {
  /** That of the type's usual form, which picks the events to show. */
  private final Explanation usual;

  ShortfallExplanation(Rule rule, Explanation usual) {
    super(rule);
    this.usual = usual;
  }

  @Override
  public Proof proofOf(Verdict violation, EventLookup lookup) {
    return violation.events().isEmpty()
        ? Proof.wholeOf(violation)
        : usual.proofOf(violation, lookup);
  }

  @Override
  public List<EventRange> telling(List<EventRange> proof) {
    return usual.telling(proof);
  }

  @Override
  public boolean tells(int agent, Event event, int place) {
    return usual.tells(agent, event, place);
  }

  @Override
  public Optional<Measure> ofCloseCall(Verdict unknown, EventLookup lookup) {
    long least = rule.bound(unknown.place()).breaksAt();
    return Optional.of(
        Measure.of(
            (double) least,
            (double) least,
            "whether %d is reached depends on the events named. They are too near the place's edge"
                + " or the lookback's end, lack a field or a height, or only promise a stay",
            least));
  }
}
