package jigsaw.files.trace;

import static jigsaw.files.trace.TrackColumns.ABSENT;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Topic;
import jigsaw.files.text.ZoneWords;
import org.jspecify.annotations.Nullable;

/**
 * All that a table says of its rows' times: the time, its date, its half of the day and its zone.
 * Where they disagree, it throws IllegalArgumentException with a question.
 */
final class TimeColumns {
  private static final Pattern HALF_HEADING = Pattern.compile("(?i)am[\\W_]*pm|meridiem");

  /** Two clocks differ by a multiple of the first, within the second. */
  static final long ZONE_STEP_MS = 900_000;

  private static final long CLOCK_ERROR_MS = 120_000;
  private static final long HOUR_MS = 3_600_000;

  /** What the column of dates holds. */
  private enum Dates {
    /** Perhaps each with a midnight, as databases write a day. */
    DAYS,
    /** One time of day throughout, such as a flight's start. */
    MOMENT,
    /** The readings of another clock. */
    CLOCK
  }

  private record Stamp(String day, long timeMs) {}

  private final CsvTable table;
  private final int time;
  private final int date;
  private final int half;
  private final Dates dates;
  private final ColumnChoices choices;
  private final @Nullable ZoneId chosenZone;
  private final StatedZones zones;
  private final Map<String, Stamp> lastOfAgent = new HashMap<>();

  /** Whether the days are called local, and the times of day UTC. */
  private final boolean hasLocalDays;

  TimeColumns(CsvTable table, ColumnChoices choices, int time, int date) {
    this.choices = choices;
    chosenZone =
        choices.suffix("time", ColumnChoices.ZONE).map(TimeColumns::zoneNamed).orElse(null);
    this.table = table;
    this.time = time;
    this.date = date;
    half =
        IntStream.range(0, table.header().cells().size())
            .filter(i -> HALF_HEADING.matcher(table.header().cell(i)).matches())
            .findFirst()
            .orElse(ABSENT);
    if (date == ABSENT
        || table.column(date).map(TrackTimes::withoutMidnight).noneMatch(TrackTimes::looksDated)) {
      dates = Dates.DAYS;
    } else {
      dates =
          table
                      .column(date)
                      .filter(TrackTimes::looksDated)
                      .map(TrackTimes::withoutDate)
                      .distinct()
                      .limit(2)
                      .count()
                  > 1
              ? Dates.CLOCK
              : Dates.MOMENT;
    }
    boolean hasDays = date != ABSENT && dates == Dates.DAYS;
    zones = new StatedZones(table, hasDays ? List.of(time, date) : List.of(time), choices);
    hasLocalDays =
        hasDays
            && Spelling.words(table.header().cell(date)).matches(".*\\blocal\\b.*")
            && StatedZones.of(table.header().cell(time)).filter(ZoneOffset.UTC::equals).isPresent();
  }

  IntStream columns() {
    return IntStream.of(date, time, half).filter(column -> column != ABSENT);
  }

  String source() {
    return columns()
        .mapToObj(table.header()::cell)
        .collect(Collectors.joining("' and '", "'", "'"));
  }

  /**
   * How its times are read, by the user's options and else by the table.
   *
   * @throws IllegalArgumentException with a question, if they are numbers that may not be Unix
   *     times
   */
  TrackTimes reading(
      @Nullable ZoneId givenZone,
      TrackTimes.@Nullable DateOrder givenOrder,
      LongPredicate isExpected) {
    String heading = table.header().cell(counting());
    try {
      TrackTimes.requireUnixTimes(
          chosenUnit().orElse(heading), table.stream().map(this::text), isExpected);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s. If that is right, add %s with s, ms, us or ns; if not, give the table a column of dates and times"
              .formatted(e.getMessage(), option("UNIT")),
          e);
    }
    ZoneId zone =
        Optional.ofNullable(chosenZone)
            .or(() -> Optional.ofNullable(givenZone))
            .or(() -> StatedZones.of(table.header().cell(time)))
            .or(() -> StatedZones.of(table.unitOf(time)))
            .orElse(null);
    TrackTimes times = new TrackTimes(zone, givenOrder, table.stream().map(this::text));
    if (times.order() == null && states(Topic.DAY_FIRST) != states(Topic.MONTH_FIRST)) {
      times =
          new TrackTimes(
              zone,
              states(Topic.DAY_FIRST) ? TrackTimes.DateOrder.DMY : TrackTimes.DateOrder.MDY,
              Stream.empty());
    }
    return choices.suffix("time", ColumnChoices.BUDDHIST).isPresent()
        ? times.inBuddhistEra()
        : times;
  }

  /** Opens each topic that could change its times, and is neither obeyed nor answered. */
  void openTopics(TableQuestions questions, TrackTimes times) {
    String rewrite = "give the table a column of dates and times in UTC";
    questions.open(time, Topic.TIME_SCALE, rewrite);
    if (table.stream().limit(1).map(this::text).allMatch(TrackTimes::isNumber)) {
      if (chosenUnit().isEmpty()) {
        questions.open(Topic.EPOCH, rewrite);
      }
      return;
    }
    int dated = date == ABSENT ? time : date;
    questions.open(dated, Topic.DAY_BEFORE_MONTH, "write them as 2027-01-31");
    if (times.order() == TrackTimes.DateOrder.DMY) {
      questions.open(dated, Topic.MONTH_FIRST, "give --date-order mdy");
    } else if (times.order() == TrackTimes.DateOrder.MDY) {
      questions.open(dated, Topic.DAY_FIRST, "give --date-order dmy");
    }
  }

  private boolean states(Topic order) {
    return columns()
            .mapToObj(table.header()::cell)
            .anyMatch(heading -> !choices.ignores(heading) && order.isRaisedByOwnHeading(heading))
        || (!choices.ignoresTitle() && table.above().stream().anyMatch(order::isRaisedByTitle));
  }

  private Optional<String> chosenUnit() {
    return choices.suffix("time", ColumnChoices.TIME_UNIT);
  }

  private static ZoneId zoneNamed(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new InputException("--column", 0, "'" + name + "' is no time zone: " + e.getMessage());
    }
  }

  /** Every zone that the table names must give the row that time, unless the user has chosen. */
  void requireOneZone(CsvTable.Row row, TrackTimes times, long timeMs) {
    if (chosenZone != null) {
      return;
    }
    if (hasLocalDays && !TrackTimes.looksDated(ownText(row))) {
      throw new IllegalArgumentException(
          "are %s of two zones? If so, give both in one; if not, add %s"
              .formatted(source(), option("UTC")));
    }
    zones.forEach(
        row,
        (text, stated) -> {
          if (!fits(stated, row, times, timeMs)) {
            throw new IllegalArgumentException(
                "are its times in the zone of '%s'? If so, give %s. If that is refused too, or they are not, add %s with their zone"
                    .formatted(
                        text,
                        stated
                            .zone()
                            .map(zone -> "--time-zone " + zone)
                            .orElse("that as --time-zone"),
                        option("ZONE")));
          }
        });
  }

  /** A time that states its own offset, or is a Unix time, is the same in every zone. */
  private boolean fits(ZoneWords.Mention stated, CsvTable.Row row, TrackTimes times, long timeMs) {
    if (stated.readings().isEmpty()) {
      return !times.isIn(ZoneOffset.UTC) || timeMs == timeMs(row, times.in(ZoneOffset.MAX));
    }
    return stated.readings().stream()
        .anyMatch(zone -> times.isIn(zone) || timeMs == timeMs(row, times.in(zone)));
  }

  /** The option that gives the time's column that suffix. */
  String option(String suffix) {
    return "--column " + TableQuestions.quoted("time=" + table.header().cell(time) + ":" + suffix);
  }

  /** Takes each row in order. Throws if an agent's times pass midnight, and its day does not. */
  void requireNextDay(String agent, CsvTable.Row row, long timeMs) {
    if (date == ABSENT || dates != Dates.DAYS) {
      return;
    }
    Stamp last = lastOfAgent.put(agent, new Stamp(row.cell(date), timeMs));
    if (last != null && last.day.equals(row.cell(date)) && last.timeMs - timeMs > 23 * HOUR_MS) {
      throw new IllegalArgumentException(
          "has the time passed midnight, though '%s' stays? If so, correct the day; if not, put the rows in time order"
              .formatted(table.header().cell(date)));
    }
  }

  /** The column of {@link #text}, if that is a number. */
  private int counting() {
    return dates == Dates.DAYS ? time : date;
  }

  /** The part of the row that has its date. */
  String text(CsvTable.Row row) {
    if (date == ABSENT) {
      return ownText(row);
    }
    return dates == Dates.DAYS
        ? TrackTimes.withoutMidnight(row.cell(date)) + " " + TrackTimes.withoutDate(ownText(row))
        : row.cell(date);
  }

  long timeMs(CsvTable.Row row, TrackTimes times) {
    // With its own zone, a time may lie on the day before or after a local date.
    if (date == ABSENT
        || (TrackTimes.looksDated(ownText(row))
            && dates == Dates.DAYS
            && !times.isOnAnotherDay(ownText(row), row.cell(date)))) {
      return times.parse(ownText(row));
    } else if (dates == Dates.DAYS) {
      return times.parse(text(row));
    }
    long nearestMs = times.nearest(TrackTimes.withoutDate(ownText(row)), row.cell(date));
    long beforeMs = times.parse(row.cell(date)) - nearestMs;
    if (beforeMs > HOUR_MS
        && (dates == Dates.MOMENT
            || Math.abs(Math.IEEEremainder((double) beforeMs, ZONE_STEP_MS)) > CLOCK_ERROR_MS)) {
      throw new IllegalArgumentException(
          "is %s before or after %s? Give the column '%s' dates alone"
              .formatted(row.cell(time), row.cell(date), table.header().cell(date)));
    }
    return nearestMs;
  }

  private String ownText(CsvTable.Row row) {
    return half == ABSENT ? row.cell(time) : (row.cell(time) + " " + row.cell(half)).strip();
  }
}
