package jigsaw.files.text;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.text.DurationText;

/** Lengths of time as users write them: 250ms, 10s, 5m, 1h30m, 2d. */
public final class Durations {
  private static final Pattern PART = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*(ms|min|s|m|h|d)\\s*");
  private static final Pattern CAPITAL_M = Pattern.compile("\\d\\s*M(?!\\p{L})");
  private static final long DAY_MS = 86_400_000;
  private static final long MAX_MS = 3660 * DAY_MS;

  private Durations() {}

  /**
   * The length in milliseconds.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static long parse(String text) {
    if (CAPITAL_M.matcher(text).find()) {
      throw new IllegalArgumentException(
          "'" + text + "' may mean minutes or months; write minutes as m, and a month as 30d");
    }
    String lower = text.strip().toLowerCase(Locale.ROOT);
    Matcher part = PART.matcher(lower);
    BigDecimal totalMs = BigDecimal.ZERO;
    int at = 0;
    do {
      if (!part.region(at, lower.length()).lookingAt()) {
        throw new IllegalArgumentException(
            "'" + text + "' is not a duration; write a number and a unit, such as 10s, 5m or 6h");
      }
      BigDecimal unitMs = BigDecimal.valueOf(unitMs(part.group(2)));
      totalMs = totalMs.add(new BigDecimal(part.group(1)).multiply(unitMs));
      at = part.end();
    } while (at < lower.length());
    if (totalMs.compareTo(BigDecimal.valueOf(MAX_MS)) > 0) {
      throw new IllegalArgumentException("'" + text + "' is longer than ten years");
    }
    if (totalMs.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException("'" + text + "' is finer than a millisecond");
    }
    return totalMs.longValue();
  }

  /** The length in the largest unit that states it exactly. */
  public static String format(long lengthMs) {
    return DurationText.of(lengthMs);
  }

  private static long unitMs(String unit) {
    return switch (unit) {
      case "ms" -> 1;
      case "s" -> 1000;
      case "m", "min" -> 60_000;
      case "h" -> 3_600_000;
      default -> DAY_MS;
    };
  }
}
