package jigsaw.files.trace;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Unicode;
import jigsaw.files.text.Compression;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table of positions, one to a row, in any order.
 *
 * @param headings the user's choice of a column for agent, time, lat, lon, ns, ew or fix
 */
public record TrackCsv(
    Map<String, String> headings, @Nullable ZoneId zone, TrackTimes.@Nullable DateOrder dateOrder) {
  /** For each role, the usual headings, the likeliest first. */
  private static final Map<String, List<String>> USUAL =
      Map.of(
          "agent",
          List.of(
              "agent",
              "vehicleid",
              "vehicle",
              "droneid",
              "drone",
              "robotid",
              "robot",
              "deviceid",
              "device",
              "icao24",
              "mmsi",
              "serial",
              "callsign",
              "trackid",
              "name",
              "id"),
          "time",
          List.of("timestamp", "datetime", "basedatetime", "time", "t", "date"),
          "fix",
          List.of(),
          "ns",
          List.of(),
          "ew",
          List.of(),
          "lat",
          List.of("lat", "latitude"),
          "lon",
          List.of("lon", "longitude", "lng", "long"));

  private static final Pattern DEGREES = Pattern.compile("[-+]?\\d*[.,]?\\d+([eE][-+]?\\d+)?");
  private static final int MAX_PROBLEMS = 20;
  private static final int ABSENT = -1;

  /** Each agent's events in the file's order. {@code progress} hears each one's time. */
  public Map<String, List<Event>> read(
      Path file, Consumer<FileProblem> notes, LongConsumer progress) {
    for (String role : headings.keySet()) {
      if (!USUAL.containsKey(role)) {
        throw new InputException(
            "--column", 0, Spelling.unknown("role", role, new TreeSet<>(USUAL.keySet())));
      }
    }
    CsvTable table =
        CsvTable.read(
            file,
            this::isHeading,
            "columns such as agent, time, lat and lon; name others with --column");
    int agent = column(file, table, "agent");
    int time = column(file, table, "time");
    int lat = column(file, table, "lat");
    int lon = column(file, table, "lon");
    List<FixColumn> fixColumns =
        optional(file, table, "fix", chosen -> FixColumn.allIn(table, chosen));
    Coordinate north = coordinate(file, table, lat, HemisphereColumn.Axis.NS);
    Coordinate east = coordinate(file, table, lon, HemisphereColumn.Axis.EW);
    Map<String, Integer> denials = new TreeMap<>();
    CsvTable.Row header = table.header();
    String stem = Compression.unpackedName(file).replaceFirst("\\.[^.]*$", "");
    String agents =
        agent == ABSENT
            ? "one agent, as no column names any (see --column)"
            : "agents from '" + header.cell(agent) + "'";
    notes.accept(
        new FileProblem(
            file.toString(),
            header.line(),
            "%s; times from '%s'; positions from %s and %s"
                .formatted(agents, header.cell(time), north.source(header), east.source(header))));

    TrackTimes times = new TrackTimes(zone, dateOrder, table.stream().map(row -> row.cell(time)));
    Map<String, List<Event>> tracks = new TreeMap<>();
    List<FileProblem> problems = new ArrayList<>();
    for (CsvTable.Row row : table.rows()) {
      try {
        table.requireWidth(row);
        String name = Unicode.composed(Values.name(agent == ABSENT ? stem : row.cell(agent)));
        long timeMs = times.parse(row.cell(time));
        Optional<FixColumn> denial =
            fixColumns.stream().filter(column -> column.deniesFix(row)).findFirst();
        denial.ifPresent(column -> denials.merge(column.heading(), 1, Integer::sum));
        Event event =
            denial.isPresent() ? Event.position(timeMs, 0, 0) : position(timeMs, row, north, east);
        tracks.computeIfAbsent(name, _ -> new ArrayList<>()).add(event);
        progress.accept(event.timeMs());
      } catch (IllegalArgumentException e) {
        String cause = String.valueOf(e.getMessage());
        problems.add(new FileProblem(file.toString(), row.line(), cause));
        // A question would be the same for every row.
        if (cause.contains("?") || problems.size() == MAX_PROBLEMS) {
          break;
        }
      }
    }
    if (!problems.isEmpty()) {
      throw new InputException(problems);
    }
    if (tracks.size() > 1
        && tracks.values().stream().allMatch(track -> track.size() == 1)
        && !headings.containsKey("agent")) {
      throw new InputException(
          file.toString(),
          header.line(),
          "'"
              + header.cell(agent)
              + "' differs in every row. Which column names the agent? Add --column agent=HEADING");
    }
    denials.forEach(
        (heading, rows) ->
            notes.accept(
                new FileProblem(
                    file.toString(),
                    header.line(),
                    "rows with no fix, by the column '" + heading + "': " + rows)));
    return tracks;
  }

  private boolean isHeading(String cell) {
    return USUAL.keySet().stream()
        .anyMatch(
            role ->
                candidates(role).contains(Spelling.plain(cell))
                    || USUAL.getOrDefault(role, List.of()).contains(Spelling.plain(cell)));
  }

  private List<String> candidates(String role) {
    String chosen = headings.get(role);
    return chosen != null ? List.of(Spelling.plain(chosen)) : USUAL.getOrDefault(role, List.of());
  }

  private int column(Path file, CsvTable table, String role) {
    List<String> cells = table.header().cells();
    List<String> plain = cells.stream().map(Spelling::plain).toList();
    int found =
        candidates(role).stream()
            .filter(plain::contains)
            .mapToInt(plain::indexOf)
            .findFirst()
            .orElse(ABSENT);
    if (found == ABSENT && (!role.equals("agent") || headings.containsKey(role))) {
      throw new InputException(
          file.toString(),
          table.header().line(),
          "which column holds the %s? Add --column %s=HEADING with one of: %s"
              .formatted(role, role, String.join(", ", cells)));
    }
    if (found != ABSENT && plain.lastIndexOf(plain.get(found)) != found) {
      throw new InputException(
          file.toString(),
          table.header().line(),
          "the header has '%s' twice; rename the one that is not the %s"
              .formatted(cells.get(found), role));
    }
    return found;
  }

  /** Finds the columns for a role that a table need not have. */
  private <T> T optional(
      Path file, CsvTable table, String role, Function<@Nullable String, T> finder) {
    String chosen = headings.get(role);
    if (chosen != null
        && !chosen.equals("none")
        && !(role.equals("fix") && chosen.equals("usual"))) {
      column(file, table, role);
    }
    try {
      return finder.apply(chosen);
    } catch (IllegalArgumentException e) {
      throw new InputException(
          file.toString(), table.header().line(), String.valueOf(e.getMessage()));
    }
  }

  private Coordinate coordinate(Path file, CsvTable table, int column, HemisphereColumn.Axis axis) {
    return optional(
        file,
        table,
        axis.role(),
        chosen -> new Coordinate(column, HemisphereColumn.in(table, axis, chosen)));
  }

  private static Event position(long timeMs, CsvTable.Row row, Coordinate north, Coordinate east) {
    if (row.cell(north.column).isEmpty() && row.cell(east.column).isEmpty()) {
      return Event.position(timeMs, 0, 0);
    }
    double lat = north.degrees(row);
    double lon = east.degrees(row);
    Degrees.check(lat, lon);
    return Event.position(timeMs, Degrees.toE7(lat), Degrees.toE7(lon));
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

    String source(CsvTable.Row header) {
      return "'%s'%s"
          .formatted(
              header.cell(column),
              hemisphere == null ? "" : " with '" + hemisphere.heading() + "'");
    }
  }
}
