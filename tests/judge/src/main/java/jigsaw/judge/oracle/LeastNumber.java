package jigsaw.judge.oracle;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import jigsaw.core.spec.Mission;
import jigsaw.judge.oracle.WeightedSpans.Span;

/** Says, millisecond by millisecond, whether some pieces fall short of a place's least number. */
record LeastNumber(Mission mission, OracleRule rule, int place) {
  /** A span of time, with a bit for each of its milliseconds. */
  private static final class Instants {
    final long firstMs;
    final long endMs;

    Instants(long firstMs, long endMs) {
      this.firstMs = firstMs;
      this.endMs = endMs;
    }

    BitSet of(List<Span> spans) {
      BitSet set = new BitSet();
      spans.forEach(span -> set.set(offset(span.fromMs()), offset(span.toMs())));
      return set;
    }

    int offset(long timeMs) {
      return (int) (Math.clamp(timeMs, firstMs, endMs) - firstMs);
    }
  }

  /**
   * Whether the window falls short.
   *
   * @param counted for a rule of presence, each span's key is its agent
   * @param triggering the presence that may trigger {@code when}, with the same keys
   */
  boolean isShort(long window, List<Span> counted, List<Span> triggering) {
    long startMs = mission.startOf(window);
    long withinMs = rule.spec().withinMs();
    Instants time = new Instants(startMs - withinMs, mission.endOf(window));
    BitSet demanded = time.of(rule.terms().hoursIn(place, mission.startsMs(), mission.endsMs()));
    if (!rule.spec().when().isEmpty()) {
      demanded.and(time.of(inRole(rule.terms().ofTriggers(), triggering, time)));
    }
    WeightedSpans tally = new WeightedSpans();
    (rule.type() == OracleRule.Type.OCCUPANCY
            ? inRole(rule.terms().ofCounted(), counted, time)
            : counted)
        .forEach(span -> tally.add(span.fromMs(), span.toMs(), span.key(), span.weight()));
    long least = rule.spec().places().get(place).limit();
    if (rule.spec().type().startsWith("occupancy")) {
      demanded.andNot(time.of(tally.reaching(least)));
      for (int at = demanded.nextSetBit(0);
          at >= 0;
          at = demanded.nextSetBit(demanded.nextClearBit(at))) {
        if (demanded.nextClearBit(at) - at > withinMs) {
          return true;
        }
      }
      return false;
    }
    BitSet met =
        time.of(
            rule.type() == OracleRule.Type.OCCUPANCY
                ? tally.lastingInAll(1000 * least, withinMs, time.endMs)
                : tally.reaching(least));
    LongPredicate isDemanded =
        endMs -> demanded.nextClearBit(time.offset(endMs - withinMs)) >= time.offset(endMs);
    for (long endMs = startMs + 1000; endMs <= time.endMs; endMs += 1000) {
      if (isDemanded.test(endMs) && !met.get(time.offset(endMs - 1))) {
        return true;
      }
    }
    return false;
  }

  private List<Span> inRole(OracleTerms role, List<Span> presence, Instants time) {
    return presence.stream()
        .flatMap(
            span ->
                role
                    .counted(
                        span.key(),
                        place,
                        Math.max(span.fromMs(), time.firstMs),
                        Math.min(span.toMs(), time.endMs))
                    .stream()
                    .map(part -> new Span(part.fromMs(), part.toMs(), span.key(), 1)))
        .toList();
  }
}
