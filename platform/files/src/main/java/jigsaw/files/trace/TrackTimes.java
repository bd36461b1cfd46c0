package jigsaw.files.trace;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.text.TimeZones;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Topic;
import jigsaw.files.text.Words;
import org.jspecify.annotations.Nullable;

/** Times as loggers and spreadsheets write them. Where there are two readings, it asks. */
public final class TrackTimes {
  private static final Pattern WRITTEN =
      Pattern.compile(
          "(\\d{1,4})[-/.](\\d{1,2})[-/.](\\d{1,4})[T, ]+(\\d{1,2})(:\\d\\d(?::\\d\\d(?:[.,]\\d+)?)?)"
              + " ?([AP]M)? ?(Z|UTC|GMT|[-+]\\d\\d(?::?\\d\\d)?)?");

  private static final Pattern NUMBER = Pattern.compile("\\d{1,20}([.,]\\d+)?");

  private static final Pattern OF_DAY =
      Pattern.compile("(\\d{1,2})(:?)([0-5]\\d)\\2([0-5]\\d(?:\\.\\d+)?) ?([AP]M)? ?(Z|UTC)?");

  /** The years 1990 to 2100: too narrow for a number to fit in two units. */
  private static final long EARLIEST_MS = 631_152_000_000L;

  private static final long LATEST_MS = 4_102_444_800_000L;

  private static final Map<String, Integer> SHIFT_OF_UNIT =
      Map.of(
          "s", 3, "sec", 3, "seconds", 3, "ms", 0, "msec", 0, "us", -3, "usec", -3, "ns", -6,
          "nsec", -6);

  /**
   * Numbers in a smaller unit than they seem to have make a track's steps a thousand times as long.
   */
  private static final long LONG_STEP_MS = 60_000;

  /** Fewer rows than this have too few steps to show that. */
  private static final int TELLING_ROWS = 4;

  private static final Pattern SAYS_UNIX = Words.phrase("(unix|posix|epoch)\\w*|1970");

  /** Thai computers count years from 543 BC. */
  private static final int BUDDHIST_LEAD = 543;

  private static final int LAST_YEAR = 2100;

  private static final Pattern HALF = Pattern.compile("(?i)[ap]\\.? ?m\\.?");
  private static final long DAY_MS = 86_400_000;
  private static final int SAMPLED_ROWS = 1000;

  /** How to read a date that ends with its year. */
  public enum DateOrder {
    DMY,
    MDY
  }

  private final @Nullable ZoneId zone;
  private final @Nullable DateOrder order;

  /** How far its years are ahead of the Gregorian calendar's. */
  private final int yearsAhead;

  /** The samples settle the order of day and month, if it is not given and only one fits. */
  public TrackTimes(@Nullable ZoneId zone, @Nullable DateOrder order, Stream<String> samples) {
    this(zone, order != null ? order : evidentOrder(samples), 0);
  }

  private TrackTimes(@Nullable ZoneId zone, @Nullable DateOrder order, int yearsAhead) {
    this.zone = zone;
    this.order = order;
    this.yearsAhead = yearsAhead;
  }

  TrackTimes inBuddhistEra() {
    return new TrackTimes(zone, order, BUDDHIST_LEAD);
  }

  @Nullable DateOrder order() {
    return order;
  }

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  boolean isIn(ZoneId other) {
    return zone != null && zone.normalized().equals(other.normalized());
  }

  /** The same reading in another zone. */
  TrackTimes in(ZoneId other) {
    return new TrackTimes(other, order, yearsAhead);
  }

  /** The date alone, if it is a date's midnight as written, or UTC's as a Unix time. */
  static String withoutMidnight(String text) {
    Matcher parts = match(text);
    if (parts.matches()) {
      return hourOf(parts) == 0 && parts.group(5).matches("[:.,0]+")
          ? parts.group().substring(0, parts.end(3))
          : text;
    }
    return NUMBER.matcher(text).matches()
            && shiftOf(text).isPresent()
            && sinceEpoch(text) % DAY_MS == 0
        ? LocalDate.ofEpochDay(sinceEpoch(text) / DAY_MS).toString()
        : text;
  }

  /** The time of day alone, if a date is written before it. */
  static String withoutDate(String text) {
    Matcher parts = match(text);
    return parts.matches() ? parts.group().substring(parts.start(4)) : text;
  }

  /** Whether that cell is an AM or a PM which would change the time that is written. */
  static boolean isChangedBy(String text, String cell) {
    if (!HALF.matcher(cell).matches()) {
      return false;
    }
    Matcher halved = match(text + " " + cell.replaceAll("[. ]", ""));
    return halved.matches() && hourOf(halved) != Integer.parseInt(halved.group(4));
  }

  /**
   * Whether that cell is a date on which the time cannot lie. Only a time that states its zone may
   * be on the day before or after.
   */
  boolean isOnAnotherDay(String text, String cell) {
    String noon = withoutMidnight(cell) + " 12:00";
    Matcher parts = match(text);
    long slackMs = parts.matches() && parts.group(7) == null ? 0 : 14 * 3_600_000L;
    boolean isDate = false;
    for (DateOrder either : DateOrder.values()) {
      try {
        long noonMs = new TrackTimes(ZoneOffset.UTC, either, yearsAhead).parse(noon);
        isDate = true;
        if (Math.abs(in(ZoneOffset.UTC).parse(text) - noonMs) <= DAY_MS / 2 + slackMs) {
          return false;
        }
      } catch (IllegalArgumentException _) {
        // It is no date in that order, or the time has a spreadsheet's day zero.
      }
    }
    return isDate;
  }

  private static int hourOf(Matcher written) {
    return hourOf(Integer.parseInt(written.group(4)), written.group(6));
  }

  /** An hour over 12 has one reading, whatever follows it. */
  private static int hourOf(int hour, @Nullable String half) {
    return half == null || hour > 12 ? hour : hour % 12 + (half.equals("PM") ? 12 : 0);
  }

  /** Whether it has the form of a date with a time of day. */
  static boolean looksWritten(String text) {
    return match(text).matches();
  }

  /** The same, or it is long enough for a Unix time. */
  static boolean looksDated(String text) {
    return looksWritten(text) || text.matches("\\d{9,20}([.,]\\d+)?");
  }

  /**
   * Milliseconds since midnight, or -1 if it is no time of day. Receivers write one with no colons.
   */
  static long timeOfDayMs(String text, boolean mayLackColons) {
    Matcher parts = OF_DAY.matcher(text.toUpperCase(Locale.ROOT));
    if (!parts.matches()
        || (parts.group(2).isEmpty() && !(mayLackColons && parts.group(1).length() == 2))) {
      return -1;
    }
    int hour = hourOf(Integer.parseInt(parts.group(1)), parts.group(5));
    long minutes = hour * 60L + Integer.parseInt(parts.group(3));
    return hour > 23
        ? -1
        : minutes * 60_000 + Math.round(Double.parseDouble(parts.group(4)) * 1000);
  }

  /** The moment with that time of day which is nearest to another date and time. */
  long nearest(String timeOfDay, String dated) {
    long ofDayMs = timeOfDayMs(timeOfDay, true);
    if (ofDayMs < 0) {
      throw new IllegalArgumentException(
          "'" + timeOfDay + "' is not a time of day; write 06:00:00");
    }
    ZoneId stated = timeOfDay.matches("(?i).*(Z|UTC)") ? ZoneOffset.UTC : zone;
    LocalDateTime local =
        LocalDateTime.ofInstant(
                Instant.ofEpochMilli(parse(dated) - ofDayMs),
                stated == null ? ZoneOffset.UTC : stated)
            .plusHours(12)
            .truncatedTo(ChronoUnit.DAYS)
            .plus(Duration.ofMillis(ofDayMs));
    return momentMs(timeOfDay, local, stated);
  }

  /** Epoch milliseconds, or an IllegalArgumentException with the cause or the question. */
  public long parse(String text) {
    if (NUMBER.matcher(text).matches()) {
      return sinceEpoch(text);
    }
    Matcher parts = match(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a date and time; write 2027-01-05 06:00:00 or a Unix time");
    }
    try {
      int hour = hourOf(parts);
      LocalDateTime local =
          date(parts)
              .atTime(
                  LocalTime.parse(
                      (hour < 10 ? "0" : "") + hour + parts.group(5).replace(',', '.')));
      ZoneId stated = parts.group(7) == null ? zone : ZoneId.of(parts.group(7));
      return Times.inRange(momentMs(text, local, stated));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("'" + text + "' is not a time: " + e.getMessage(), e);
    }
  }

  private LocalDate date(Matcher parts) {
    int first = Integer.parseInt(parts.group(1));
    int second = Integer.parseInt(parts.group(2));
    int third = Integer.parseInt(parts.group(3));
    if (parts.group(1).length() == 4) {
      return LocalDate.of(year(first), second, third);
    }
    if (parts.group(3).length() != 4) {
      throw new IllegalArgumentException(
          "which number in '" + parts.group() + "' is the year? Save years with four digits");
    }
    if (order == null && first != second) {
      throw new IllegalArgumentException(
          "does '"
              + parts.group()
              + "' begin with the day or the month? Add --date-order dmy or --date-order mdy");
    }
    return order == DateOrder.MDY
        ? LocalDate.of(year(third), first, second)
        : LocalDate.of(year(third), second, first);
  }

  private int year(int written) {
    if (written - yearsAhead > LAST_YEAR) {
      throw new IllegalArgumentException(
          "in which calendar is the year %d? If it is %d, as Thai computers write that, add --column time=HEADING:buddhist"
              .formatted(written, written - BUDDHIST_LEAD));
    }
    return written - yearsAhead;
  }

  private static long momentMs(String text, LocalDateTime local, @Nullable ZoneId zone) {
    if (zone == null) {
      throw new IllegalArgumentException(
          "in which time zone is '"
              + text
              + "'? Add --time-zone with a name such as UTC or Europe/London, or an offset such as +01:00");
    }
    List<Long> moments = TimeZones.momentsMs(local, zone);
    if (moments.size() != 1) {
      throw new IllegalArgumentException(
          "the clocks of "
              + zone
              + " changed around '"
              + text
              + "'. Which offset did the logger keep? Give it as --time-zone, such as +01:00");
    }
    return moments.getFirst();
  }

  /**
   * A count from a boot or from GPS's epoch, or a date with no marks, can have the size of a Unix
   * time in another unit. Throws IllegalArgumentException with a question if the column's numbers
   * may be either.
   *
   * @param heading or the unit that the user has given
   * @param isExpected whether the user has said that the table covers a time, which bears one out
   */
  static void requireUnixTimes(String heading, Stream<String> cells, LongPredicate isExpected) {
    List<String> numbers =
        cells
            .limit(SAMPLED_ROWS)
            .filter(NUMBER.asMatchPredicate())
            .filter(text -> shiftOf(text).isPresent())
            .toList();
    if (numbers.isEmpty()) {
      return;
    }
    List<String> words = List.of(Spelling.words(heading.replaceAll("[µμ]", "u")).split(" ", -1));
    List<Integer> stated =
        words.stream().filter(SHIFT_OF_UNIT::containsKey).map(SHIFT_OF_UNIT::get).toList();
    long[] timesMs =
        numbers.stream().mapToLong(TrackTimes::sinceEpoch).sorted().distinct().toArray();
    long[] stepsMs =
        IntStream.range(1, timesMs.length)
            .mapToLong(i -> timesMs[i] - timesMs[i - 1])
            .sorted()
            .toArray();
    boolean unchecked =
        numbers.size() < TELLING_ROWS
            || (stepsMs.length > 0 && stepsMs[(stepsMs.length - 1) / 2] > LONG_STEP_MS);
    boolean doubtful =
        stated.isEmpty()
            ? (unchecked
                    && !Words.of(heading).have(SAYS_UNIX)
                    && LongStream.of(timesMs).noneMatch(isExpected))
                || numbers.stream().allMatch(Times::isCompactDate)
            : !stated.contains(shiftOf(numbers.getFirst()).orElseThrow());
    if (doubtful || Topic.EPOCH.isRaisedByOwnHeading(heading)) {
      throw new IllegalArgumentException(
          "from when does the time %s count? As Unix times these would run from %s to %s"
              .formatted(
                  numbers.getFirst(),
                  Times.format(timesMs[0]),
                  Times.format(timesMs[timesMs.length - 1])));
    }
  }

  /** By how many places the number's point must move to give epoch milliseconds. */
  private static OptionalInt shiftOf(String text) {
    double number = Double.parseDouble(text.replace(',', '.'));
    for (int shift = 3; shift >= -6; shift -= 3) {
      double ms = number * Math.pow(10, shift);
      if (ms >= EARLIEST_MS && ms < LATEST_MS) {
        return OptionalInt.of(shift);
      }
    }
    return OptionalInt.empty();
  }

  private static long sinceEpoch(String text) {
    int shift =
        shiftOf(text)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "from when does the time "
                            + text
                            + " count? It is not a Unix time of 1990 to 2100"));
    return new BigDecimal(text.replace(',', '.')).movePointRight(shift).longValue();
  }

  private static @Nullable DateOrder evidentOrder(Stream<String> samples) {
    boolean dayFirst = false;
    boolean daySecond = false;
    for (Iterator<String> each = samples.iterator(); each.hasNext(); ) {
      Matcher parts = match(each.next());
      if (parts.matches() && parts.group(1).length() <= 2) {
        dayFirst |= Integer.parseInt(parts.group(1)) > 12;
        daySecond |= Integer.parseInt(parts.group(2)) > 12;
      }
    }
    if (dayFirst == daySecond) {
      return null;
    }
    return dayFirst ? DateOrder.DMY : DateOrder.MDY;
  }

  private static Matcher match(String text) {
    return WRITTEN.matcher(text.toUpperCase(Locale.ROOT).replace('\u202F', ' '));
  }
}
