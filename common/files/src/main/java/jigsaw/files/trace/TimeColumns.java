package jigsaw.files.trace;

import static jigsaw.files.trace.TrackColumns.ABSENT;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Spelling;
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
  private final StatedZones zones;
  private final Map<String, Stamp> lastOfAgent = new HashMap<>();

  /** Whether the days are called local, and the times of day UTC. */
  private final boolean hasLocalDays;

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
    boolean hasDays = date != ABSENT && dates == Dates.DAYS;
    zones = new StatedZones(table, hasDays ? List.of(time, date) : List.of(time));
    hasLocalDays =
        hasDays
            && Spelling.words(table.header().cell(date)).matches(".*\\blocal\\b.*")
            && StatedZones.in(table.header().cell(time)).filter(ZoneOffset.UTC::equals).isPresent();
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
        : StatedZones.in(table.header().cell(time))
            .or(() -> StatedZones.in(table.unitOf(time)))
            .orElse(null);
  }

  /** Every zone that the table names must give the row that time. */
  void requireOneZone(CsvTable.Row row, TrackTimes times, long timeMs) {
    if (hasLocalDays && !TrackTimes.looksDated(ownText(row))) {
      throw new IllegalArgumentException(
          "are %s of two zones? Give both in one, or remove the word 'local'".formatted(source()));
    }
    Optional<String> unknown = times.isIn(ZoneOffset.UTC) ? zones.unknown(row) : Optional.empty();
    if (unknown.isPresent() && timeMs != timeMs(row, times.in(ZoneOffset.MAX))) {
      throw new IllegalArgumentException(
          "are its times in the zone of '%s'? If so, give that as --time-zone; if not, remove that zone"
              .formatted(unknown.get()));
    }
    zones.forEach(
        row,
        (text, stated) -> {
          if (!times.isIn(stated) && timeMs != timeMs(row, times.in(stated))) {
            throw new IllegalArgumentException(
                "are its times in the zone of '%s'? If so, give --time-zone %s; if not, remove that zone"
                    .formatted(text, stated));
          }
        });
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
  int counting() {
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
