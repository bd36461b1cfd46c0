package jigsaw.core.filter;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.core.log.EventFields;
import jigsaw.core.text.Unicode;

/** The value that a rule asks of one of an event's fields. Immutable. */
final class WantedValue {
  private static final Pattern SPACING = Pattern.compile("\\s+");
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\s,;|]+");

  private final String text;

  /** The value and each of its words, without case or spacing. */
  private final List<String> readings;

  WantedValue(String text) {
    this.text = text;
    Stream<String> words =
        BETWEEN_WORDS.splitAsStream(Unicode.composed(text)).filter(word -> !word.isEmpty());
    readings = Stream.concat(Stream.of(text), words).map(WantedValue::loose).distinct().toList();
  }

  boolean is(String given) {
    return isSame(text, given);
  }

  /**
   * Whether the rule's author may have meant this value: it differs only in case or spacing, or the
   * author listed several and it is one of them.
   */
  boolean mayBe(String given) {
    String loose = loose(given);
    return readings.stream().anyMatch(reading -> isSame(reading, loose));
  }

  private static String loose(String value) {
    return SPACING.matcher(Unicode.composed(value)).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Programs write 5 as 5.0, so numbers are compared as such. */
  private static boolean isSame(String wanted, String given) {
    if (Unicode.same(wanted, given)) {
      return true;
    }
    BigDecimal one = EventFields.numberOf(wanted);
    BigDecimal other = one == null ? null : EventFields.numberOf(given);
    return one != null && other != null && other.compareTo(one) == 0;
  }
}
