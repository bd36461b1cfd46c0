package jigsaw.judge.oracle;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Fix;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Limit;
import org.jspecify.annotations.Nullable;

/** Counts an agent with no fix, and what it logged, at every place where it could have been. */
record LostFixes(
    Oracle oracle,
    OracleRule rule,
    OracleReach reach,
    Afterwards afterwards,
    AgentsInRange inRange,
    Map<Integer, List<Loss>> lossesByAgent) {
  /** Times may be rounded outwards to the whole second. */
  private static final long ROUNDING_MS = 1000;

  /** {@code inTheEnd} is for a monitor that has all late records, and every later fix sealed. */
  List<Leeway> at(int place, boolean inTheEnd) {
    return (lossesByAgent.isEmpty() ? IntStream.empty() : inRange.of(place))
        .boxed()
        .flatMap(agent -> lossesByAgent.getOrDefault(agent, List.of()).stream())
        .flatMap(loss -> Stream.ofNullable(leewayOf(loss, place, inTheEnd)))
        .toList();
  }

  private @Nullable Leeway leewayOf(Loss loss, int place, boolean inTheEnd) {
    int agent = loss.agent();
    long endMs = oracle.mission().endOf(oracle.markers().lastWindow());
    long toMs = Math.min(loss.toMs(), endMs);
    long slackMs = rule.type() == OracleRule.Type.OCCUPANCY ? 0 : ROUNDING_MS;
    long mayFromMs = loss.fromMs();
    long mayToMs = toMs;
    List<Limits.Breach> breaches = oracle.breaches(agent);
    // A breach voids the agent's reach, and one of its clock or an off also its spans.
    if (breaches.stream().anyMatch(b -> b.limit() == Limit.CLOCK || b.limit() == Limit.OFF)) {
      mayFromMs = oracle.mission().startsMs();
      mayToMs = endMs;
    } else if (breaches.isEmpty()) {
      mayFromMs =
          Afterwards.firstMs(
              loss.fromMs(), toMs, ms -> reach.possibly(agent, loss.anchor(), ms + slackMs, place));
      Fix binding =
          inTheEnd && mayFromMs < toMs ? afterwards.bindingFix(loss, Held.EVERYTHING) : null;
      mayToMs =
          Afterwards.firstMs(
              mayFromMs,
              toMs,
              ms -> !afterwards.possiblyLeaves(agent, binding, ms - slackMs, place));
    }
    long clockMs = slackMs == 0 ? 0 : oracle.mission().tolerance().clockMs();
    if (mayFromMs >= mayToMs
        || rule.terms()
            .counted(agent, place, mayFromMs - slackMs - clockMs, mayToMs + 1 + slackMs + clockMs)
            .isEmpty()) {
      return null;
    }
    Fix later = afterwards.laterFix(loss, loss.toMs() - 1, Held.EVERYTHING);
    long sureFromMs =
        Afterwards.firstMs(
            loss.fromMs(), toMs, ms -> reach.surely(agent, loss.anchor(), ms, place));
    long sureToMs =
        Afterwards.firstMs(
            sureFromMs, toMs, ms -> !afterwards.surelyLeaves(agent, later, ms, place));
    WeightedSpans.Span possibly = possibly(loss, mayFromMs, mayToMs);
    return new Leeway(
        place,
        agent,
        inTheEnd || !loss.late()
            ? rule.terms().counted(agent, place, sureFromMs, sureToMs).stream()
                .map(part -> surely(loss, part.fromMs(), part.toMs()))
                .toList()
            : List.of(),
        List.of(possibly),
        loss.late()
            ? List.of(
                new WeightedSpans.Span(possibly.fromMs(), possibly.toMs(), (int) loss.seq(), 1))
            : List.of());
  }

  private WeightedSpans.Span surely(Loss loss, long fromMs, long toMs) {
    long latestMs = fromMs + oracle.mission().tolerance().clockMs();
    if (rule.sequence() != null) {
      return span(loss, fromMs, latestMs + 1);
    }
    return switch (rule.type()) {
      case OCCUPANCY -> span(loss, fromMs, toMs);
      case BUDGET ->
          span(loss, fromMs - fromMs % 1000, latestMs - latestMs % 1000 + rule.spec().withinMs());
      case COLLECTION -> span(loss, fromMs, latestMs + rule.spec().withinMs() + 1);
    };
  }

  private WeightedSpans.Span possibly(Loss loss, long fromMs, long toMs) {
    long clockMs = 1000 * oracle.mission().tolerance().clockSeconds();
    if (rule.sequence() != null) {
      return span(
          loss, fromMs - fromMs % 1000 - clockMs, Math.ceilDiv(toMs, 1000) * 1000 + 2 * clockMs);
    }
    return rule.type() == OracleRule.Type.OCCUPANCY
        ? span(loss, fromMs, toMs + 1)
        : span(
            loss,
            fromMs - fromMs % 1000,
            Math.ceilDiv(toMs, 1000) * 1000 + 2 * clockMs + rule.spec().withinMs());
  }

  private WeightedSpans.Span span(Loss loss, long fromMs, long toMs) {
    Event event = Objects.requireNonNull(loss.logged());
    Sequences sequence = rule.sequence();
    if (sequence != null) {
      return new WeightedSpans.Span(
          fromMs, toMs, Sequences.keyOf(loss.agent(), loss.seq()), sequence.mayMatch(event));
    }
    return switch (rule.type()) {
      case OCCUPANCY -> new WeightedSpans.Span(fromMs, toMs, loss.agent(), 1);
      case BUDGET ->
          new WeightedSpans.Span(fromMs, toMs, WeightedSpans.ADDS_UP, rule.mostAmount(event));
      case COLLECTION ->
          new WeightedSpans.Span(
              fromMs, toMs, Unicode.indexOf(rule.spec().kinds(), event.label()), 1);
    };
  }
}
