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

  /** A day of 2000 to 2099 with no marks, and perhaps its hour, minute and second. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile(
          "20\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-4])([0-5]\\d){0,2})?");

  /** Epoch seconds of 2017 to 2065. */
  private static final Pattern SECONDS = Pattern.compile("(1[5-9]|2\\d)\\d{8}");

  /** A count that ends before 2001, or a date and time with no marks whose year comes third. */
  private static final Pattern NOT_RECENT = Pattern.compile("(?!0$)\\d{1,12}|\\d{4}20\\d{8}");

  /** A zone as date(1) and people write it. */
  private static final Pattern OFFSET = Pattern.compile("(:[\\d.]+) ?([-+]\\d\\d):?(\\d\\d)$");

  private Times() {}

  /**
   * Epoch milliseconds from RFC 3339 or from an integer. Finer digits are cut. Digits that read as
   * a date, or as epoch seconds, are refused.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static long parse(String text) {
    String time = text.strip();
    if (isCompactDate(time) || SECONDS.matcher(time).matches()) {
      throw notACount(time);
    }
    try {
      boolean integer = time.chars().allMatch(Character::isDigit);
      return inRange(
          integer
              ? Long.parseLong(time)
              : OffsetDateTime.parse(
                      OFFSET
                          .matcher(time)
                          .replaceFirst("$1$2:$3")
                          .replaceFirst("(?i) ?(UTC|GMT|Z)$", "Z")
                          .replace(' ', 'T'))
                  .toInstant()
                  .toEpochMilli());
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      boolean noZone = time.matches("\\d{4}-\\d\\d-\\d\\d[T ][\\d:.]+");
      throw new IllegalArgumentException(
          noZone
              ? "the time '" + time + "' has no zone; add Z for UTC, or an offset such as +01:00"
              : "'" + time + "' is not a time; write 2027-01-05T06:00:00Z or epoch milliseconds",
          e);
    }
  }

  /**
   * The same for the time of an order, a permit or hours. These never lie near 1970, as a trial's
   * events may, so a short number such as 1430 is refused too. 0 stands for the start.
   */
  public static long parseRecent(String text) {
    return parse(requireRecent(text));
  }

  public static long parseRecent(String text, LongSupplier clockMs) {
    return parse(requireRecent(text), clockMs);
  }

  private static String requireRecent(String text) {
    if (NOT_RECENT.matcher(text.strip()).matches()) {
      throw notACount(text.strip());
    }
    return text;
  }

  public static boolean isCompactDate(String digits) {
    return COMPACT_DATE.matcher(digits).matches();
  }

  /** A time that JSON gives as a number. A trial's may count from 0, and so pass any short date. */
  public static long ofNumber(long timeMs) {
    boolean twelveOrFourteenDigits =
        timeMs / 10_000_000_000L == 20 || timeMs / 1_000_000_000_000L == 20;
    return twelveOrFourteenDigits ? parse(Long.toString(timeMs)) : inRange(timeMs);
  }

  private static IllegalArgumentException notACount(String digits) {
    return new IllegalArgumentException(
        "'%s' is not a time, since as epoch milliseconds it would be %s; write it as in 2027-01-05T06:00:00Z"
            .formatted(digits, format(Long.parseLong(digits))));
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
