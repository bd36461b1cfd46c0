package jigsaw.files.trace;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Watches a column that is left out, in case it gives another account of who was where, or when.
 * Headings only suggest a role, so its values decide whether the user is asked.
 */
final class RivalColumn {
  /** An event, with the number of its row among those that were read. */
  record Numbered(int row, Event event) {}

  private static final Pattern TIME_WORD =
      Pattern.compile(".*(time|date|stamp|epoch|utc|gmt).*|.*(at|ts)|t");

  /** A column with more values than this names no vehicles. */
  private static final int MAX_VALUES = Character.MAX_VALUE;

  private static final long SAME_TIME_MS = 250;

  /** A vehicle that gives one row in twice so many is still noticed. */
  private static final int ROWS_A_TURN = 20;

  private static final Pattern FRACTION = Pattern.compile("-\\d+|-?\\d*[.,]\\d*[1-9]\\d*");
  private static final Pattern CORRECTS_TIME =
      Pattern.compile("\\b(age|latency|(utc|gmt|time|tz) ?(offset|zone)|tz)\\b");
  private static final Pattern MEASUREMENT =
      Pattern.compile(
          "speed|altitude|\\b(alt|agl|amsl|height|elev\\w*|depth|vel\\w*|v[xyz]|sog|cog|bearing|heading|hdg"
              + "|course|yaw|pitch|roll|rate|climb|batt\\w*|volt\\w*|current|rssi|signal|temp\\w*|accuracy|error)\\b");

  private final TrackColumns columns;
  private final int column;
  private final TrackTimes times;
  private final boolean namesTime;
  private final boolean correctsTime;
  private final boolean holdsDates;
  private final List<String> coordinates;
  private final Map<String, Character> codeOfValue = new HashMap<>();

  /** Each row's value, or null once there are too many. */
  private char @Nullable [] codes = new char[64];

  private int rows;
  private @Nullable String firstTime;
  private boolean holdsTimes;
  private boolean timeVaries;
  private boolean timeDiffers;

  RivalColumn(TrackColumns columns, int column, TrackTimes times) {
    this.columns = columns;
    this.column = column;
    this.times = times;
    namesTime = TIME_WORD.matcher(Spelling.plain(columns.heading(column))).matches();
    holdsTimes = !columns.isChosen("time");
    holdsDates = !columns.isChosen("date") && columns.isUsualFor("date", column);
    correctsTime =
        holdsTimes && CORRECTS_TIME.matcher(Spelling.words(columns.heading(column))).find();
    coordinates =
        List.of("lat", "lon").stream()
            .filter(
                role -> !columns.isChosen(role) && namesCoordinate(role, columns.heading(column)))
            .toList();
    if (columns.isChosen("agent")) {
      codes = null;
    }
  }

  /** Takes each row that was read, in order. Throws InputException with a question. */
  void see(CsvTable.Row row, long timeMs) {
    String cell = row.cell(column);
    for (String role : coordinates) {
      if (!cell.isEmpty() && !cell.equals(row.cell(columns.of(role)))) {
        throw ask(role, "gives the " + role);
      }
    }
    if (holdsDates
        && row.cells().size() > columns.lastOfWhoAndWhen()
        && !codeOfValue.containsKey(cell)
        && times.isOnAnotherDay(columns.when().text(row), cell)) {
      throw columns.question(
          "which column has the day, '%1$s' or '%2$s'? Add --column date=%1$s or --column date=none"
              .formatted(columns.heading(column), columns.heading(columns.of("time"))));
    }
    if ((correctsTime && !cell.matches("[-+0:.,]*|UTC|GMT|Z"))
        || (!columns.isChosen("time")
            && TrackTimes.isChangedBy(row.cell(columns.of("time")), cell))) {
      throw columns.question(
          "does '%1$s' correct '%2$s'? If so, put the corrected times in a column; if not, add --column time=%2$s"
              .formatted(columns.heading(column), columns.heading(columns.of("time"))));
    }
    if (holdsTimes && !cell.isEmpty() && !(timeVaries && timeDiffers)) {
      compareTime(cell, timeMs);
    }
    if (codes != null && codeOfValue.size() == MAX_VALUES) {
      codes = null;
      codeOfValue.clear();
    } else if (codes != null) {
      codes = rows < codes.length ? codes : Arrays.copyOf(codes, 2 * rows);
      codes[rows] = codeOfValue.computeIfAbsent(cell, _ -> (char) codeOfValue.size());
    }
    rows++;
  }

  /**
   * Throws InputException with a question if this column could be the time or the agent.
   *
   * @param tracks each agent's rows, in time order
   */
  void askIfRival(Collection<List<Numbered>> tracks) {
    if (timeVaries && timeDiffers) {
      throw ask("time", "says when the vehicle was there");
    }
    if (codes != null && codeOfValue.size() > 1 && codeOfValue.size() < rows) {
      char[] all = codes;
      if (columns.isUsualFor("agent", column)
          ? regroups(all, tracks)
          : untangles(all, tracks) || interleaves(all, tracks)) {
        throw ask("agent", "tells the vehicles apart");
      }
    }
  }

  /** A time that is the same in every row, such as a flight's start, dates none of them. */
  private void compareTime(String cell, long timeMs) {
    if (firstTime == null) {
      firstTime = cell;
      holdsTimes =
          TrackTimes.looksWritten(cell)
              || TrackTimes.timeOfDayMs(cell, namesTime) >= 0
              || (namesTime && TrackTimes.looksDated(cell));
    }
    if (holdsTimes) {
      timeVaries |= !cell.equals(firstTime);
      long ofDayMs = TrackTimes.timeOfDayMs(cell, namesTime);
      if (ofDayMs >= 0) {
        long aheadMs =
            (long) Math.IEEEremainder((double) (timeMs - ofDayMs), TimeColumns.ZONE_STEP_MS);
        timeDiffers |= Math.abs(aheadMs) > SAME_TIME_MS && aheadMs != timeMs % 1000;
        return;
      }
      try {
        // One that is cut to the second is the same time.
        long otherMs = times.parse(cell);
        timeDiffers |=
            Math.abs(otherMs - timeMs) > SAME_TIME_MS && otherMs != timeMs - timeMs % 1000;
      } catch (IllegalArgumentException _) {
        timeDiffers = true;
      }
    }
  }

  /** Whether one agent has several of its values. */
  private boolean regroups(char[] all, Collection<List<Numbered>> tracks) {
    int empty = codeOfValue.containsKey("") ? codeOfValue.get("") : -1;
    return tracks.stream()
        .anyMatch(
            track ->
                track.stream()
                        .mapToInt(each -> all[each.row])
                        .filter(code -> code != empty)
                        .distinct()
                        .limit(2)
                        .count()
                    > 1);
  }

  /**
   * Whether a track makes more sense as several, one for each value: its rows then lie much nearer
   * to those before them, or they are no longer at two places in one instant.
   */
  private static boolean untangles(char[] all, Collection<List<Numbered>> tracks) {
    for (List<Numbered> track : tracks) {
      Map<Character, Event> lastOfValue = new HashMap<>();
      Event last = null;
      double mergedM = 0;
      double apartM = 0;
      int followed = 0;
      int clashesMerged = 0;
      int clashesApart = 0;
      for (Numbered each : track) {
        Event fix = each.event;
        if (fix.hasFix()) {
          Event alike = lastOfValue.put(all[each.row], fix);
          if (alike != null && last != null) {
            followed++;
            mergedM += metres(last, fix);
            apartM += metres(alike, fix);
            clashesMerged += clash(last, fix) ? 1 : 0;
            clashesApart += clash(alike, fix) ? 1 : 0;
          }
          last = fix;
        }
      }
      if (followed >= 2 * lastOfValue.size()
          && (2 * apartM < mergedM || (clashesMerged > 0 && clashesApart == 0))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether its values keep taking turns, as the names of vehicles do. Those may fly too close
   * together for their places to show it, so only the heading of a measurement rules that out.
   */
  private boolean interleaves(char[] all, Collection<List<Numbered>> tracks) {
    if (MEASUREMENT.matcher(Spelling.words(columns.heading(column))).find()
        || codeOfValue.keySet().stream().anyMatch(FRACTION.asMatchPredicate())) {
      return false;
    }
    int empty = codeOfValue.containsKey("") ? codeOfValue.get("") : -1;
    for (List<Numbered> track : tracks) {
      Set<Character> seen = new HashSet<>();
      int returns = 0;
      int last = empty;
      for (Numbered each : track) {
        char code = all[each.row];
        if (code != empty) {
          returns += !seen.add(code) && code != last ? 1 : 0;
          last = code;
        }
      }
      if (returns >= 2 * seen.size() && ROWS_A_TURN * returns > track.size()) {
        return true;
      }
    }
    return false;
  }

  /** As in {@code latitude} or {@code drone_lat}, and not in {@code lat_error}. */
  private static boolean namesCoordinate(String role, String heading) {
    return Spelling.words(heading)
        .matches(
            "(.* |gps)?("
                + (role.equals("lat") ? "lat|latitude" : "lon|lng|long|longitude")
                + ")( deg)?");
  }

  private static boolean clash(Event one, Event other) {
    return one.timeMs() == other.timeMs() && metres(one, other) > 0;
  }

  private static double metres(Event one, Event other) {
    return Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
  }

  private RuntimeException ask(String role, String what) {
    int taken = columns.of(role);
    String other = taken == TrackColumns.ABSENT ? "none" : columns.heading(taken);
    return columns.question(
        "which column %1$s, '%3$s' or %4$s? Add --column %2$s=%3$s or --column %2$s=%5$s"
            .formatted(
                what,
                role,
                columns.heading(column),
                taken == TrackColumns.ABSENT ? other : "'" + other + "'",
                other));
  }
}
