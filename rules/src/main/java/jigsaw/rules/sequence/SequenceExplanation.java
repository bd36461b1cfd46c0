package jigsaw.rules.sequence;

import java.util.List;
import java.util.Optional;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.Verdict;

/** Says why pieces that all count at the place are too close to a sequence. */
final class SequenceExplanation extends Explanation {
  SequenceExplanation(Rule rule) {
    super(rule);
  }

  @Override
  public Optional<Measure> ofCloseCall(Verdict unknown, EventLookup lookup) {
    List<NearPiece> pieces =
        namedPieces(unknown, rule.lookbackMs(), lookup).stream()
            .filter(piece -> piece.outsideM() <= tolerance.outerFixM())
            .toList();
    if (pieces.isEmpty()
        || pieces.stream()
            .anyMatch(piece -> !tells(piece.agent(), piece.event(), unknown.place()))) {
      return super.ofCloseCall(unknown, lookup);
    }
    long firstMs = pieces.stream().mapToLong(NearPiece::timeMs).min().orElseThrow();
    long lastMs = pieces.stream().mapToLong(NearPiece::timeMs).max().orElseThrow();
    double spanS = (double) (lastMs - firstMs) / 1000;
    return Optional.of(
        Measure.of(
            spanS,
            (double) rule.spec().withinMs() / 1000,
            "the named events span %,.3f s, and may have taken the steps in their order within %s: two"
                + " share a second, or it takes a clock that is up to %s off, or one only nearly matches its step",
            spanS,
            DurationText.of(rule.spec().withinMs()),
            DurationText.of(tolerance.clockMs())));
  }
}
