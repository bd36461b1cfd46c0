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
  private static final Pattern ZONE =
      Pattern.compile(
          "(?i)(?:^|[^a-z]|time|date|stamp)(?:UTC|GMT)(?: ?([-+])(0?\\d|1[0-4])(?::?([0-5]\\d))?(?!\\d))?");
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

  /** That of the time's heading or unit, or else the given one. */
  @Nullable ZoneId zoneOr(@Nullable ZoneId given) {
    return Stream.concat(
            Stream.of(table.header().cell(time)),
            table.cellsAbove(time).stream()
                .filter(cell -> ZONE.matcher(cell.replaceAll("[()\\[\\]]", "").strip()).matches()))
        .flatMap(text -> zoneIn(text).stream())
        .findFirst()
        .orElse(given);
  }

  /** A title's zone may be that of the export, and so is only a reason to ask. */
  void requireZoneOfTitle(CsvTable.Row row, TrackTimes times) {
    for (String line : table.above()) {
      Optional<ZoneId> stated = zoneIn(line);
      if (stated.isPresent()
          && zoneOr(null) == null
          && timeMs(row, times) != timeMs(row, times.in(stated.get()))) {
        throw new IllegalArgumentException(
            "are its times in the zone of the line '%s'? If so, add --time-zone %s; if not, remove that line"
                .formatted(line, stated.get()));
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
    if (dates == Dates.DAYS) {
      return times.parse(text(row));
    }
    long nearestMs = times.nearest(TrackTimes.withoutDate(ownText(row)), row.cell(date));
    if (dates == Dates.MOMENT && nearestMs < times.parse(row.cell(date)) - HOUR_MS) {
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
