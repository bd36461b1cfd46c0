package jigsaw.files.trace;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;

/** Which column of a table of positions holds what, by its heading or by the user's choice. */
final class TrackColumns {
  static final int ABSENT = -1;

  /** For each role, the usual headings, the likeliest first. */
  private static final Map<String, List<String>> USUAL =
      Map.of(
          "agent",
          words(
              "agent vehicleid vehicle droneid drone robotid robot deviceid device icao24 mmsi serial callsign trackid name id"),
          "time",
          words("timestamp datetime basedatetime time t date"),
          "date",
          words("date utcdate"),
          "lat",
          words("lat latitude"),
          "lon",
          words("lon longitude lng long"),
          "agl",
          words("agl aglm heightagl altagl altitudeagl"),
          "amsl",
          words("amsl amslm altmsl altamsl altitudemsl altitudeamsl"),
          "fix",
          List.of(),
          "ns",
          List.of(),
          "ew",
          List.of());

  private static final Pattern DEGREES = Pattern.compile("[-+]?\\d*[.,]?\\d+([eE][-+]?\\d+)?");

  private final Path file;
  private final CsvTable table;
  private final Map<String, String> chosen;
  private final int agent;
  private final int time;
  private final int date;
  private final int agl;
  private final int amsl;
  private final Coordinate north;
  private final Coordinate east;
  private final List<FixColumn> fixes;

  /** Throws InputException with a question if a role has no column. */
  TrackColumns(Path file, CsvTable table, Map<String, String> chosen) {
    this.file = file;
    this.table = table;
    this.chosen = chosen;
    agent = column("agent", false);
    time = column("time", true);
    agl = column("agl", false);
    amsl = column("amsl", false);
    int day = column("date", false);
    boolean timeHasDate =
        table.stream().limit(1).allMatch(row -> TrackTimes.looksDated(row.cell(time)));
    date =
        day == time || timeHasDate
            ? ABSENT
            : day != ABSENT || !isChosen("time") ? day : datedColumn();
    north = coordinate(column("lat", true), HemisphereColumn.Axis.NS);
    east = coordinate(column("lon", true), HemisphereColumn.Axis.EW);
    fixes = optional("fix", heading -> FixColumn.allIn(table, heading));
  }

  static CsvTable readTable(Path file, Map<String, String> chosen) {
    for (String role : chosen.keySet()) {
      if (!USUAL.containsKey(role)) {
        throw new InputException(
            "--column", 0, Spelling.unknown("role", role, new TreeSet<>(USUAL.keySet())));
      }
    }
    List<String> known =
        Stream.concat(
                USUAL.values().stream().flatMap(List::stream),
                chosen.values().stream().map(Spelling::plain))
            .toList();
    return CsvTable.readLog(
        file,
        cell -> known.contains(Spelling.plain(cell)),
        "columns such as agent, time, lat and lon; name others with --column");
  }

  /** The column of the agent, time, lat or lon, or {@link #ABSENT}. */
  int of(String role) {
    return switch (role) {
      case "agent" -> agent;
      case "time" -> time;
      case "lat" -> north.column;
      case "lon" -> east.column;
      default -> throw new IllegalArgumentException(role);
    };
  }

  boolean isChosen(String role) {
    return chosen.containsKey(role);
  }

  boolean isUsualFor(String role, int column) {
    return isUsualFor(role, heading(column));
  }

  static boolean isUsualFor(String role, String heading) {
    return USUAL.getOrDefault(role, List.of()).contains(Spelling.plain(heading));
  }

  String heading(int column) {
    return table.header().cell(column);
  }

  /** The last column that says whose row it is, and of when. */
  int lastOfWhoAndWhen() {
    return Math.max(agent, Math.max(time, date));
  }

  int lastUsed() {
    return used().max().orElseThrow();
  }

  List<Integer> leftOut() {
    List<Integer> used = used().boxed().toList();
    return IntStream.range(0, table.header().cells().size())
        .boxed()
        .filter(i -> !used.contains(i))
        .toList();
  }

  private IntStream used() {
    return Stream.of(
            IntStream.of(agent, time, date, agl, amsl),
            north.columns(),
            east.columns(),
            fixes.stream().mapToInt(FixColumn::index))
        .flatMapToInt(columns -> columns);
  }

  String timeText(CsvTable.Row row) {
    if (date == ABSENT) {
      return row.cell(time);
    }
    return TrackTimes.looksDated(row.cell(date))
        ? row.cell(date)
        : row.cell(date) + " " + row.cell(time);
  }

  long timeMs(CsvTable.Row row, TrackTimes times) {
    return date != ABSENT && TrackTimes.looksDated(row.cell(date))
        ? times.nearest(row.cell(time), row.cell(date))
        : times.parse(timeText(row));
  }

  /** A usual column of dates and times, from which a time of day can take its day. */
  private int datedColumn() {
    return IntStream.range(0, table.header().cells().size())
        .filter(i -> isUsualFor("time", i))
        .filter(i -> table.stream().limit(1).allMatch(row -> TrackTimes.looksDated(row.cell(i))))
        .findFirst()
        .orElse(ABSENT);
  }

  /** The heading of a column by which the row has no fix, or null. */
  @Nullable String denierOfFix(CsvTable.Row row) {
    return fixes.stream()
        .filter(column -> column.deniesFix(row))
        .map(FixColumn::heading)
        .findFirst()
        .orElse(null);
  }

  Event position(long timeMs, CsvTable.Row row) {
    if (row.cell(north.column).isEmpty() && row.cell(east.column).isEmpty()) {
      return Event.position(timeMs, 0, 0);
    }
    double lat = north.degrees(row);
    double lon = east.degrees(row);
    Degrees.check(lat, lon);
    return Event.position(timeMs, Degrees.toE7(lat), Degrees.toE7(lon))
        .at(new Height(metres(agl, row), metres(amsl, row)));
  }

  /** A height is in metres, unless its heading says feet. */
  private double metres(int column, CsvTable.Row row) {
    if (column == ABSENT || row.cell(column).matches("(?i)|nan")) {
      return Double.NaN;
    }
    double height =
        Values.number(
            row.cell(column).contains(",")
                ? Values.withOneReading(row.cell(column)).replace(',', '.')
                : row.cell(column));
    return heading(column).matches("(?i).*[^a-z](ft|feet)\\W*")
        ? Math.rint(30.48 * height) / 100
        : height;
  }

  /** Accounts for every column. */
  String account() {
    String leftOut =
        leftOut().stream()
            .map(this::heading)
            .filter(each -> !each.isEmpty())
            .collect(Collectors.joining(", "));
    return "%s; times from %s'%s'; positions from %s and %s%s%s%s"
        .formatted(
            agent == ABSENT
                ? "one agent, as no column names any (see --column)"
                : "agents from '" + heading(agent) + "'",
            date == ABSENT ? "" : "'" + heading(date) + "' and ",
            heading(time),
            north.source(table.header()),
            east.source(table.header()),
            fixes.stream()
                .map(column -> ", if '" + column.heading() + "' allows")
                .collect(Collectors.joining()),
            IntStream.of(agl, amsl)
                .filter(column -> column != ABSENT)
                .mapToObj(
                    column ->
                        "; " + (column == agl ? "agl" : "amsl") + " from '" + heading(column) + "'")
                .collect(Collectors.joining()),
            leftOut.isEmpty() ? "" : "; left out: " + leftOut);
  }

  InputException question(String text) {
    return new InputException(file.toString(), table.header().line(), text);
  }

  private int column(String role, boolean required) {
    String heading = chosen.get(role);
    if (!required && "none".equals(heading)) {
      return ABSENT;
    }
    List<String> cells = table.header().cells();
    List<String> plain = cells.stream().map(Spelling::plain).toList();
    List<String> candidates =
        heading != null ? List.of(Spelling.plain(heading)) : USUAL.getOrDefault(role, List.of());
    int found =
        candidates.stream()
            .filter(plain::contains)
            .mapToInt(plain::indexOf)
            .findFirst()
            .orElse(ABSENT);
    if (found == ABSENT && (required || heading != null)) {
      throw question(
          "which column holds the %s? Add --column %s=HEADING with one of: %s"
              .formatted(role, role, String.join(", ", cells)));
    }
    if (found != ABSENT && plain.lastIndexOf(plain.get(found)) != found) {
      throw question(
          "the header has '%s' twice; rename the one that is not the %s"
              .formatted(cells.get(found), role));
    }
    return found;
  }

  /** Finds the columns for a role that a table need not have. */
  private <T> T optional(String role, Function<@Nullable String, T> finder) {
    String heading = chosen.get(role);
    if (!(role.equals("fix") && "usual".equals(heading))) {
      column(role, false);
    }
    try {
      return finder.apply(heading);
    } catch (IllegalArgumentException e) {
      throw question(Objects.toString(e.getMessage()));
    }
  }

  private Coordinate coordinate(int column, HemisphereColumn.Axis axis) {
    return optional(
        axis.role(), heading -> new Coordinate(column, HemisphereColumn.in(table, axis, heading)));
  }

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  private record Coordinate(int column, @Nullable HemisphereColumn hemisphere) {
    double degrees(CsvTable.Row row) {
      String text = row.cell(column);
      if (!DEGREES.matcher(text).matches()) {
        throw new IllegalArgumentException("'" + text + "' is not a number of degrees");
      }
      double degrees = Double.parseDouble(text.replace(',', '.'));
      return hemisphere == null ? degrees : hemisphere.signed(degrees, row);
    }

    IntStream columns() {
      return hemisphere == null ? IntStream.of(column) : IntStream.of(column, hemisphere.index());
    }

    String source(CsvTable.Row header) {
      return "'%s'%s"
          .formatted(
              header.cell(column),
              hemisphere == null ? "" : " with '" + hemisphere.heading() + "'");
    }
  }
}
