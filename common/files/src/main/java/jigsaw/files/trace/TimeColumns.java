package jigsaw.files.trace;

import static jigsaw.files.trace.TrackColumns.ABSENT;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import org.jspecify.annotations.Nullable;

/**
 * All that a table says of its rows' times: the time, its date, its half of the day and its zone.
 * Where they disagree, it throws IllegalArgumentException with a question.
 */
final class TimeColumns {
  private static final Pattern HALF_HEADING = Pattern.compile("(?i)am[\\W_]*pm|meridiem");

  /** Anything after it, as in GMT/BST, may mean another zone. */
  private static final Pattern ZONE =
      Pattern.compile(
          "(?i)(?:^|[^a-z/]|time|date|stamp)(?:UTC|GMT)(?: ?([-+]) ?(0?\\d|1[0-4])(?::?([0-5]\\d))?)?[)\\]\\s,;|\"]*$");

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

  private final CsvTable table;
  private final int time;
  private final int date;
  private final int half;
  private final Dates dates;

  TimeColumns(CsvTable table, int time, int date) {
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
  }

  IntStream columns() {
    return IntStream.of(date, time, half).filter(column -> column != ABSENT);
  }

  String source() {
    return columns()
        .mapToObj(table.header()::cell)
        .collect(Collectors.joining("' and '", "'", "'"));
  }

  /** The given one, or else that of the time's heading or unit. */
  @Nullable ZoneId zoneOr(@Nullable ZoneId given) {
    return given != null
        ? given
        : zoneIn(table.header().cell(time)).or(() -> zoneIn(table.unitOf(time))).orElse(null);
  }

  /** Every zone that the table names must give the row the same time. */
  void requireOneZone(CsvTable.Row row, TrackTimes times) {
    for (String text :
        Stream.concat(
                Stream.of(table.header().cell(time), table.unitOf(time)), table.above().stream())
            .toList()) {
      Optional<ZoneId> stated = zoneIn(text);
      if (stated.isPresent() && timeMs(row, times) != timeMs(row, times.in(stated.get()))) {
        throw new IllegalArgumentException(
            "are its times in the zone of '%s'? If so, give --time-zone %s; if not, remove that zone"
                .formatted(text, stated.get()));
      }
    }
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

  private static Optional<ZoneId> zoneIn(String text) {
    return ZONE.matcher(text)
        .results()
        .findFirst()
        .map(
            zone ->
                zone.group(1) == null
                    ? ZoneOffset.UTC
                    : ZoneOffset.ofHoursMinutes(
                        Integer.parseInt(zone.group(1) + zone.group(2)),
                        zone.group(3) == null
                            ? 0
                            : Integer.parseInt(zone.group(1) + zone.group(3))));
  }

  private String ownText(CsvTable.Row row) {
    return half == ABSENT ? row.cell(time) : (row.cell(time) + " " + row.cell(half)).strip();
  }
}
