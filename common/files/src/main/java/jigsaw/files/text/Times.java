package jigsaw.files.text;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.log.Event;

/** Times as users write and read them. */
public final class Times {
  private static final Pattern RELATIVE = Pattern.compile("(?i)(?:now)?([+-])(.+)");

  private Times() {}

  /**
   * Epoch milliseconds from RFC 3339 or from an integer. Finer digits are cut.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static long parse(String text) {
    String time = text.strip();
    try {
      boolean integer = time.chars().allMatch(Character::isDigit);
      return inRange(
          integer
              ? Long.parseLong(time)
              : OffsetDateTime.parse(time.replace(' ', 'T')).toInstant().toEpochMilli());
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      boolean noZone = time.matches("\\d{4}-\\d\\d-\\d\\d[T ][\\d:.]+");
      throw new IllegalArgumentException(
          noZone
              ? "the time '" + time + "' has no zone; add Z for UTC, or an offset such as +01:00"
              : "'" + time + "' is not a time; write 2027-01-05T06:00:00Z or epoch milliseconds",
          e);
    }
  }

  /** As {@link #parse(String)}, and also {@code now}, {@code -1h} or {@code +5m} by the clock. */
  public static long parse(String text, LongSupplier clockMs) {
    String time = text.strip();
    if (time.equalsIgnoreCase("now")) {
      return clockMs.getAsLong();
    }
    Matcher relative = RELATIVE.matcher(time);
    if (!relative.matches()) {
      return parse(text);
    }
    long lengthMs = Durations.parse(relative.group(2));
    return inRange(clockMs.getAsLong() + (relative.group(1).equals("-") ? -lengthMs : lengthMs));
  }

  /** RFC 3339 in UTC, with milliseconds unless they are zero. */
  public static String format(long timeMs) {
    return Instant.ofEpochMilli(timeMs).toString();
  }

  public static long inRange(long timeMs) {
    if (timeMs < 0 || timeMs > Event.MAX_TIME_MS) {
      throw new IllegalArgumentException(
          "the time " + timeMs + " is outside the years 1970 to 9999; is it in milliseconds?");
    }
    return timeMs;
  }
}
