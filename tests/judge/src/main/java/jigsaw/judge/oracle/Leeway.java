package jigsaw.judge.oracle;

import java.util.List;

/** When one agent could count for a place: with a witness, and after rounding outwards. */
record Leeway(
    int place, int agent, List<WeightedSpans.Span> surely, List<WeightedSpans.Span> possibly) {}
