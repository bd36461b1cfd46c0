package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the instants at which spans of time weigh enough together. Every rule has this form: a kind
 * counts from its sighting for the lookback, an amount likewise, and an agent while it stays.
 */
final class WeightedSpans {
  /** The key of spans that always add up. Spans that share any other key count once. */
  static final int ADDS_UP = -1;

  /** Weight over {@code [fromMs, toMs)}. */
  record Span(long fromMs, long toMs, int key, long weight) {}

  private record Times(long fromMs, long toMs) {}

  private record Step(long atMs, Span span, int direction) {}

  private final List<Span> spans = new ArrayList<>();
  private final Map<Times, Integer> addingUpByTimes = new HashMap<>();

  /** Joins the span with an earlier one where that changes nothing, which keeps the list short. */
  void add(long fromMs, long toMs, int key, long weight) {
    if (toMs <= fromMs) {
      return;
    }
    Span last = spans.isEmpty() || spans.getLast().key != key ? null : spans.getLast();
    int twin = key == ADDS_UP ? addingUpByTimes.getOrDefault(new Times(fromMs, toMs), -1) : -1;
    if (twin >= 0) {
      spans.set(twin, new Span(fromMs, toMs, key, Math.addExact(spans.get(twin).weight, weight)));
    } else if (key == ADDS_UP) {
      addingUpByTimes.put(new Times(fromMs, toMs), spans.size());
      spans.add(new Span(fromMs, toMs, key, weight));
    } else if (last != null && last.fromMs <= fromMs && fromMs <= last.toMs) {
      spans.set(spans.size() - 1, new Span(last.fromMs, Math.max(last.toMs, toMs), key, weight));
    } else {
      spans.add(new Span(fromMs, toMs, key, weight));
    }
  }

  void addAll(WeightedSpans other) {
    other.spans.forEach(span -> add(span.fromMs, span.toMs, span.key, span.weight));
  }

  List<Span> spans() {
    return spans;
  }

  /** The stretches of time in which the total is at the threshold or above. */
  List<Span> reaching(long threshold) {
    List<Step> steps = new ArrayList<>();
    for (Span span : spans) {
      steps.add(new Step(span.fromMs, span, 1));
      steps.add(new Step(span.toMs, span, -1));
    }
    steps.sort(Comparator.comparingLong(Step::atMs));
    Map<Integer, Integer> openByKey = new HashMap<>();
    List<Span> result = new ArrayList<>();
    long total = 0;
    for (int i = 0; i + 1 < steps.size(); i++) {
      Step step = steps.get(i);
      int open = openByKey.merge(step.span.key, step.direction, Integer::sum);
      if (step.span.key == ADDS_UP || open == (step.direction > 0 ? 1 : 0)) {
        total = Math.addExact(total, step.direction * step.span.weight);
      }
      long nextMs = steps.get(i + 1).atMs;
      if (nextMs > step.atMs && total >= threshold) {
        result.add(new Span(step.atMs, nextMs, ADDS_UP, total));
      }
    }
    return result;
  }

  /** Those in which it has been so, without a break, for that long already. */
  List<Span> reachingFor(long threshold, long forMs) {
    List<Span> result = new ArrayList<>();
    long sinceMs = 0;
    long untilMs = Long.MIN_VALUE;
    for (Span span : reaching(threshold)) {
      sinceMs = span.fromMs == untilMs ? sinceMs : span.fromMs;
      untilMs = span.toMs;
      if (sinceMs + forMs < untilMs) {
        result.add(new Span(Math.max(span.fromMs, sinceMs + forMs), untilMs, ADDS_UP, span.weight));
      }
    }
    return result;
  }

  /**
   * The seconds, before that time, at whose end the weights times their lengths come to so much in
   * the lookback.
   */
  List<Span> lastingInAll(long totalMs, long withinMs, long beforeMs) {
    List<Span> levels = reaching(1);
    List<Span> result = new ArrayList<>();
    long firstMs = levels.isEmpty() ? beforeMs : levels.getFirst().fromMs / 1000 * 1000;
    for (long endMs = firstMs + 1000; endMs <= beforeMs; endMs += 1000) {
      long sumMs = 0;
      for (Span level : levels) {
        sumMs +=
            level.weight
                * Math.max(
                    0, Math.min(level.toMs, endMs) - Math.max(level.fromMs, endMs - withinMs));
      }
      if (sumMs >= totalMs) {
        result.add(new Span(endMs - 1000, endMs, ADDS_UP, sumMs));
      }
    }
    return result;
  }
}
