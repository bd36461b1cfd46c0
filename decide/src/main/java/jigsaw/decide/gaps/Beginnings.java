package jigsaw.decide.gaps;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * When the doubts began that are joined in one span. An end of service cuts only those that began
 * before it.
 *
 * @param steps the latest first. A doubt is left out if a later one lasts as long
 */
public record Beginnings(List<Step> steps) {
  static final Beginnings UNTOLD = new Beginnings(List.of());

  private static final int MOST_STEPS = 8;

  /** A doubt that began then blocks the windows before {@code to}. */
  record Step(long beganMs, long to) {}

  public static Beginnings of(long beganMs, long to) {
    return new Beginnings(List.of(new Step(beganMs, to)));
  }

  public boolean isTold() {
    return !steps.isEmpty();
  }

  Beginnings joined(Beginnings other) {
    if (!isTold() || !other.isTold()) {
      return UNTOLD;
    }
    List<Step> all = new ArrayList<>(steps);
    all.addAll(other.steps);
    all.sort(Comparator.comparingLong(Step::beganMs).thenComparingLong(Step::to).reversed());
    List<Step> kept = new ArrayList<>();
    for (Step step : all) {
      if (kept.isEmpty() || step.to() > kept.getLast().to()) {
        // Beyond the bound a doubt counts as having begun later, which can only leave more doubt.
        kept.add(
            kept.size() < MOST_STEPS ? step : new Step(kept.removeLast().beganMs(), step.to()));
      }
    }
    return new Beginnings(List.copyOf(kept));
  }

  /** The window after the last that is blocked by a doubt which began then or later, or 0. */
  public long endOfThoseFrom(long timeMs) {
    return steps.stream()
        .filter(step -> step.beganMs() >= timeMs)
        .mapToLong(Step::to)
        .reduce(0, Math::max);
  }

  void write(ByteWriter out) {
    out.list(steps, (step, to) -> to.varint(step.beganMs()).varint(step.to()));
  }

  static Beginnings read(ByteReader in) {
    return new Beginnings(in.list(from -> new Step(from.varint(), from.varint())));
  }
}
