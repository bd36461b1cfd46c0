package jigsaw.files.text;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Parses the small values of a mission's files. Each throws IllegalArgumentException. */
public final class Values {
  static final int MAX_NAME_CHARS = 200;

  private static final Pattern GROUPED = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}(?!\\d).*");

  private Values() {}

  /** Refuses a number whose one mark may be a decimal mark or a thousands separator. */
  public static String withOneReading(String text) {
    if (GROUPED.matcher(text.strip()).matches()) {
      throw new IllegalArgumentException(
          "'%s' has two readings; write it with no thousands separator, as %s, or with other than three decimals"
              .formatted(text, text.replaceAll("[.,]", "")));
    }
    return text;
  }

  public static String name(String text) {
    if (text.isBlank()
        || text.length() > MAX_NAME_CHARS
        || text.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a name has 1 to " + MAX_NAME_CHARS + " characters, and no control characters");
    }
    return text;
  }

  public static double number(String text) {
    return decimal(text).doubleValue();
  }

  public static double atMost(double value, long max) {
    if (!(value >= 0 && value <= max)) {
      throw new IllegalArgumentException("it must be from 0 to " + max + ", not " + value);
    }
    return value;
  }

  public static long integer(String text, long min) {
    long value;
    try {
      value = decimal(withOneReading(text)).longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("'" + text + "' is not a whole number below 2^63", e);
    }
    if (value < min) {
      throw new IllegalArgumentException("it must be at least " + min + ", not " + value);
    }
    return value;
  }

  /** A distance such as 30m or 1.5km; a bare number is in metres. */
  public static double metres(String text) {
    return atMost(Lengths.metres(text, Lengths.Unit.M), 40_000_000);
  }

  /** The same for a rule's bound, which must be positive and must name its unit. */
  public static double positiveMetres(String text) {
    double metres = metres(text);
    if (!text.strip().matches(".*\\p{L}")) {
      throw new IllegalArgumentException(
          "'%1$s' has no unit; write a distance such as %1$sm or %1$sft".formatted(text.strip()));
    }
    if (metres <= 0) {
      throw new IllegalArgumentException(
          "it must be more than 0m, or nothing could break the rule");
    }
    return metres;
  }

  /** A duration of at least one second, and a whole number of them. */
  public static long wholeSecondsMs(String text) {
    long lengthMs = Durations.parse(withOneReading(text));
    if (lengthMs == 0 || lengthMs % 1000 != 0) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a whole number of seconds, from 1s up");
    }
    return lengthMs;
  }

  /** The shortest decimal that reads back as this value, never with an exponent. */
  public static String format(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static BigDecimal decimal(String text) {
    try {
      return new BigDecimal(text.strip().replace("_", ""));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("'" + text + "' is not a number", e);
    }
  }
}
