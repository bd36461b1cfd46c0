package jigsaw.files.text;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Lengths and their units, as files and options write them. */
public final class Lengths {
  private static final Pattern LENGTH =
      Pattern.compile("([-+]?[\\d_]*\\.?\\d*(?:(?<=\\d)[eE][-+]?\\d{1,3})?)\\s*(\\p{L}*)");

  /** Feet at the end of a word, as in ALTITUDEFT, but not in "aircraft". */
  private static final Pattern JOINED_FEET =
      Pattern.compile("(?<!cra|dra|le|li|dri|shi|lo|so)ft\\b|feet\\b");

  private static final Pattern OTHER_UNIT =
      Pattern.compile(
          "\\b(kts?|knots|mph|kph|km ?h|(ft|cm) s|(ft|m) min|fpm|miles|nmi?|dm|yards|yds?|imperial)\\b");

  /** In capitals it is Michigan. */
  private static final Pattern MILES = Pattern.compile("\\bmi\\b");

  /** A unit of length. */
  public enum Unit {
    M("1", "m|met(er|re)s?"),
    FT("0.3048", "ft|feet|foot"),
    KM("1000", "km|kilomet(er|re)s?"),
    CM("0.01", "cm|centimet(er|re)s?"),
    MM("0.001", "mm|millimet(er|re)s?");

    private final BigDecimal metres;
    private final Pattern words;

    Unit(String metres, String words) {
      this.metres = new BigDecimal(metres);
      this.words = Pattern.compile(words);
    }

    public double toMetres(double length) {
      return BigDecimal.valueOf(length).multiply(metres).doubleValue();
    }

    public static Optional<Unit> named(String word) {
      String lower = word.strip().toLowerCase(Locale.ROOT);
      return Stream.of(values()).filter(unit -> unit.words.matcher(lower).matches()).findFirst();
    }
  }

  private Lengths() {}

  /** Reads 120m, 400 ft or a bare number. Throws IllegalArgumentException. */
  public static double metres(String text, Unit ofBareNumber) {
    Matcher length = LENGTH.matcher(text.strip());
    Optional<Unit> unit = Optional.empty();
    if (text.length() <= Values.MAX_NAME_CHARS && length.matches() && !length.group(1).isEmpty()) {
      unit = length.group(2).isEmpty() ? Optional.of(ofBareNumber) : Unit.named(length.group(2));
    }
    if (unit.isEmpty() || !Double.isFinite(Values.number(length.group(1)))) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a distance or height such as 30m, 1.5km or 400ft");
    }
    return unit.get().toMetres(Values.number(length.group(1)));
  }

  /** The units that a heading or a title names, but for those in km/h, hh:mm and the like. */
  public static List<Unit> unitsIn(String text) {
    return wordsOf(
            text.replaceAll("(?i)(m|ft)/(h|s|min)|(yy|dd|hh)[-/:.]?mm|mm[-/:.]?(dd|ss|yy)", "x"))
        .flatMap(word -> Unit.named(word).stream())
        .distinct()
        .toList();
  }

  /** Whether it names a unit of length or speed in which no bare number is read. */
  public static boolean namesOtherUnit(String text) {
    return OTHER_UNIT.matcher(Spelling.words(text)).find()
        || MILES.matcher(text).find()
        || unitsIn(text).stream().anyMatch(unit -> unit != Unit.M);
  }

  /** The heading as {@link Spelling#plain} gives it, without its unit. */
  public static String withoutUnit(String heading) {
    return String.join(
        "",
        wordsOf(heading).filter(word -> Unit.named(word).isEmpty() && !word.equals("in")).toList());
  }

  private static Stream<String> wordsOf(String text) {
    return Stream.of(JOINED_FEET.matcher(Spelling.words(text)).replaceAll(" ft").split(" +", -1));
  }
}
