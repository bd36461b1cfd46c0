package jigsaw.files.text;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A heading, key, title or value as small words with one space between them, so that {@code
 * isGPSUsed}, {@code IS_GPS_USED} and {@code is gps used} are the same.
 *
 * @param text the words. Digits are words of their own, and a sign is {@code plus} or {@code minus}
 */
public record Words(String text) {
  private static final Pattern JOINED = Pattern.compile("(?i)gps|gnss|utc|gmt");
  private static final Pattern MINUS =
      Pattern.compile("(?<![\\p{L}\\d])[-\u2212](?=[\\p{L}\\d])|(?<=\\p{L})-(?![\\p{L}\\d])");
  private static final Pattern BREAK =
      Pattern.compile(
          "(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll}{2})|(?<=\\p{L})(?=\\d)|(?<=\\d)(?=\\p{L})"
              + "|(?!(?<=\\d):\\d)[^\\p{L}\\d]+");

  public static Words of(String written) {
    String spelt =
        MINUS.matcher(written).replaceAll(" minus ").replace("+", " plus ").replace("°", " deg ");
    return new Words(
        BREAK
            .matcher(JOINED.matcher(spelt).replaceAll(" $0 "))
            .replaceAll(" ")
            .toLowerCase(Locale.ROOT)
            .strip());
  }

  /**
   * A regular expression that finds only whole words. A space in it also matches where two words
   * are written as one, so {@code gps time} finds {@code gpstime}.
   */
  public static Pattern phrase(String expression) {
    return Pattern.compile(
        "(?<![^ :])(?:" + expression.replace(" ", " ?") + ")(?![^ :])",
        Pattern.UNICODE_CHARACTER_CLASS);
  }

  public boolean have(Pattern phrase) {
    return phrase.matcher(text).find();
  }
}
