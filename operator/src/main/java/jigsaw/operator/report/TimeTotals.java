package jigsaw.operator.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.files.text.Durations;

/** A report's time for each answer, added up over its rules and places. */
public final class TimeTotals {
  /** One answer's time, and its share of the time within the mission, in words. */
  public record Total(String answer, String time, String share) {}

  private static final List<Long> UNITS_MS = List.of(3_600_000L, 60_000L, 1000L, 1L);

  private final Map<String, Long> totalsMs = new TreeMap<>();
  private final String outside;

  /** {@code outside} is the answer for time outside the mission, which has no share. */
  TimeTotals(String outside) {
    this.outside = outside;
  }

  void add(String answer, long lengthMs) {
    totalsMs.merge(answer, lengthMs, Long::sum);
  }

  public List<Total> all() {
    long allMs =
        totalsMs.values().stream().mapToLong(Long::longValue).sum()
            - totalsMs.getOrDefault(outside, 0L);
    return totalsMs.entrySet().stream()
        .map(
            one ->
                new Total(
                    one.getKey(),
                    inWords(one.getValue()),
                    one.getKey().equals(outside) ? "" : share(one.getValue(), allMs)))
        .toList();
  }

  /** Such as 719h57m40s, since nobody can read a month in seconds. */
  private static String inWords(long lengthMs) {
    StringBuilder words = new StringBuilder();
    long restMs = lengthMs;
    for (long unitMs : UNITS_MS) {
      if (restMs >= unitMs) {
        words.append(Durations.format(restMs - restMs % unitMs));
        restMs %= unitMs;
      }
    }
    return words.toString();
  }

  /** Rounding must not make a short Violation vanish, or the rest read as all. */
  private static String share(long partMs, long allMs) {
    double percent = 100.0 * (double) partMs / (double) allMs;
    if (percent < 0.1) {
      return "under 0.1%";
    }
    return percent > 99.9 && partMs < allMs
        ? "over 99.9%"
        : String.format(Locale.ROOT, "%.1f%%", percent);
  }
}
