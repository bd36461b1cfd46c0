package jigsaw.judge.oracle;

import java.util.List;

/**
 * When one agent could count for a place: with a witness, and after rounding outwards.
 *
 * @param late the part of {@code possibly} that late records give, each under its number as the key
 */
record Leeway(
    int place,
    int agent,
    List<WeightedSpans.Span> surely,
    List<WeightedSpans.Span> possibly,
    List<WeightedSpans.Span> late) {

  /** What a monitor must allow for stays as it is. */
  Leeway widenedBy(long ms) {
    if (ms == 0) {
      return this;
    }
    List<WeightedSpans.Span> wider =
        possibly.stream()
            .map(
                one ->
                    new WeightedSpans.Span(
                        one.fromMs() - ms, one.toMs() + ms, one.key(), one.weight()))
            .toList();
    return new Leeway(place, agent, surely, wider, late);
  }
}
