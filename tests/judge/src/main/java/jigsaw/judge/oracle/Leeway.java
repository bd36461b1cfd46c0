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
    List<WeightedSpans.Span> late) {}
