package jigsaw.files.trace;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Topic;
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

  private static final Pattern BRACKETS =
      Pattern.compile("(?i)[(\\[](°|deg(rees)?|rad(ians)?|(UTC|GMT)([-+][\\d:]+)?)[)\\]]\\s*$");

  /** What loggers write for no position. The numbers are those of AIS. */
  private static final Pattern NO_POSITION =
      Pattern.compile("(?i)(|nan|na|n/a|null) \\1|91([.,]0*)? 181([.,]0*)?");

  private final Path file;
  private final CsvTable table;
  private final ColumnChoices choices;
  private final int agent;
  private final int time;
  private final TimeColumns when;
  private final @Nullable HeightColumn agl;
  private final @Nullable HeightColumn amsl;
  private final DegreesColumn north;
  private final DegreesColumn east;
  private final List<FixColumn> fixes;

  /** Throws InputException with a question if a role has no column. */
  TrackColumns(Path file, CsvTable table, Map<String, String> chosen, List<String> ignored) {
    this.file = file;
    this.table = table;
    choices = new ColumnChoices(chosen, ignored, table.header().cells());
    agent = column("agent", false);
    time = column("time", true);

    int day = column("date", false);
    boolean timeHasDate =
        table.stream().limit(1).allMatch(row -> TrackTimes.looksDated(row.cell(time)));
    when =
        new TimeColumns(
            table,
            choices,
            time,
            day == time || (timeHasDate && !isChosen("date"))
                ? ABSENT
                : day != ABSENT || timeHasDate || !isChosen("time") ? day : datedColumn());
    north = coordinate(column("lat", true), HemisphereColumn.Axis.NS);
    east = coordinate(column("lon", true), HemisphereColumn.Axis.EW);
    fixes = optional("fix", () -> FixColumn.allIn(table, choices));
    agl = heights(Height.AGL);
    amsl = heights(Height.AMSL);
  }

  static CsvTable readTable(Path file, Map<String, String> chosen) {
    for (String role : chosen.keySet()) {
      if (!USUAL.containsKey(role)) {
        throw new InputException(
            "--column", 0, Spelling.unknown("role", role, new TreeSet<>(USUAL.keySet())));
      }
    }
    ColumnChoices choices = new ColumnChoices(chosen, List.of(), List.of());
    List<String> known =
        Stream.concat(
                USUAL.values().stream().flatMap(List::stream),
                chosen.keySet().stream()
                    .flatMap(role -> Stream.of(chosen.get(role), choices.heading(role)))
                    .filter(Objects::nonNull)
                    .map(Spelling::plain))
            .toList();
    return CsvTable.readLog(
            file,
            cell -> known.contains(Spelling.plain(cell)) || known.contains(withoutBrackets(cell)),
            "columns such as agent, time, lat and lon; name others with --column")
        .withUnitsAbove();
  }

  /** The column of the agent, time, lat or lon, or {@link #ABSENT}. */
  int of(String role) {
    return switch (role) {
      case "agent" -> agent;
      case "time" -> time;
      case "lat" -> north.index();
      case "lon" -> east.index();
      default -> throw new IllegalArgumentException(role);
    };
  }

  boolean isChosen(String role) {
    return choices.heading(role) != null;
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
    return Math.max(agent, when.columns().max().orElseThrow());
  }

  int lastUsed() {
    return used().max().orElseThrow();
  }

  /** The columns that are neither read nor named by {@code --ignore}. */
  List<Integer> leftOut() {
    return unread().stream().filter(column -> !choices.ignores(heading(column))).toList();
  }

  private List<Integer> unread() {
    return table.leftOver(used().boxed().toList());
  }

  /** Throws InputException if the table says anything about its numbers that is not obeyed. */
  void askAboutUnheeded(TrackTimes times) {
    TableQuestions questions = new TableQuestions(file, table, choices);
    north.openTopics(questions);
    east.openTopics(questions);
    if (north.hasOnlyWholeDegrees() && east.hasOnlyWholeDegrees()) {
      questions.open(Topic.PART_OF_DEGREE, "add those to them");
    }
    when.openTopics(questions, times);
    heights().forEach(column -> column.openTopics(questions, heights().count() == 1));
    if (!"none".equals(choices.heading("fix"))) {
      questions.open(Topic.NO_FIX, "add --column fix=HEADING");
    }
    questions.askAboutRest(leftOut());
  }

  /** The greatest error in metres that the row states for its position, or 0. */
  double errorM(CsvTable.Row row) {
    double errorM = 0;
    for (FixColumn column : fixes) {
      errorM = Math.max(errorM, column.errorM(row));
    }
    return errorM;
  }

  /** The last column of a row's position, without its height. */
  int lastOfWhere() {
    return Math.max(north.index(), east.index());
  }

  private Stream<HeightColumn> heights() {
    return Stream.concat(Stream.ofNullable(agl), Stream.ofNullable(amsl));
  }

  private @Nullable HeightColumn heights(String role) {
    int column = column(role, false);
    return column == ABSENT
        ? null
        : optional(
            role,
            () ->
                HeightColumn.of(
                    table,
                    role,
                    column,
                    choices.suffix(role, ColumnChoices.LENGTH_UNIT).orElse(null),
                    north.index(),
                    east.index()));
  }

  private IntStream used() {
    return Stream.of(
            IntStream.of(agent),
            when.columns(),
            heights().mapToInt(HeightColumn::index),
            north.columns(),
            east.columns(),
            fixes.stream().mapToInt(FixColumn::index))
        .flatMapToInt(columns -> columns);
  }

  TimeColumns when() {
    return when;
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
    if (NO_POSITION.matcher(row.cell(north.index()) + " " + row.cell(east.index())).matches()) {
      return Event.position(timeMs, 0, 0);
    }
    double lat = north.degrees(row);
    double lon = east.degrees(row);
    Degrees.check(lat, lon);
    Event fix = Event.position(timeMs, Degrees.toE7(lat), Degrees.toE7(lon));
    return (agl == null && amsl == null)
            || fixes.stream().anyMatch(column -> column.deniesHeight(row))
        ? fix
        : fix.at(
            new Height(
                agl == null ? Double.NaN : agl.metres(row),
                amsl == null ? Double.NaN : amsl.metres(row)));
  }

  /** Whether the row has something under a height that its event lacks. */
  boolean losesHeight(CsvTable.Row row, Event event) {
    return (agl != null && !row.cell(agl.index()).isEmpty() && Double.isNaN(event.height().aglM()))
        || (amsl != null
            && !row.cell(amsl.index()).isEmpty()
            && Double.isNaN(event.height().amslM()));
  }

  /** Accounts for every column. */
  String account() {
    String leftOut =
        unread().stream()
            .map(column -> heading(column).isEmpty() ? table.nameOf(column) : heading(column))
            .collect(Collectors.joining(", "));
    return "%s; times from %s; positions from %s and %s%s%s%s"
        .formatted(
            agent == ABSENT
                ? "one agent, as no column names any (see --column)"
                : "agents from '" + heading(agent) + "'",
            when.source(),
            north.source(),
            east.source(),
            fixes.stream()
                .map(column -> ", if '" + column.heading() + "' allows")
                .collect(Collectors.joining()),
            heights()
                .map(
                    column ->
                        "; %s from '%s' in %s"
                            .formatted(
                                column.role(), heading(column.index()), Json.word(column.unit())))
                .collect(Collectors.joining()),
            leftOut.isEmpty() ? "" : "; left out: " + leftOut);
  }

  InputException question(String text) {
    return new InputException(file.toString(), table.header().line(), text);
  }

  private int column(String role, boolean required) {
    String heading = choices.heading(role);
    if (!required && "none".equals(heading)) {
      return ABSENT;
    }
    List<String> cells = table.header().cells();
    List<String> plain = cells.stream().map(Spelling::plain).toList();
    if (heading == null
        && (role.equals(Height.AGL) || role.equals(Height.AMSL))
        && cells.stream().noneMatch(cell -> isUsualFor(role, cell))) {
      // Of one height in several units, any serves.
      return IntStream.range(0, cells.size())
          .filter(
              i ->
                  isUsualFor(role, Lengths.withoutUnit(cells.get(i)))
                      && !Lengths.unitsIn(cells.get(i)).isEmpty())
          .findFirst()
          .orElse(ABSENT);
    }
    List<String> candidates =
        heading != null ? List.of(Spelling.plain(heading)) : USUAL.getOrDefault(role, List.of());
    if (heading == null && candidates.stream().noneMatch(plain::contains)) {
      plain = cells.stream().map(TrackColumns::withoutBrackets).toList();
    }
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
  private <T> T optional(String role, Supplier<T> finder) {
    if (!role.equals("fix")) {
      column(role, false);
    }
    try {
      return finder.get();
    } catch (IllegalArgumentException e) {
      throw question(Objects.toString(e.getMessage()));
    }
  }

  private DegreesColumn coordinate(int column, HemisphereColumn.Axis axis) {
    return optional(axis.role(), () -> new DegreesColumn(table, column, axis, choices));
  }

  /** As {@link Spelling#plain} gives it, without a zone or a unit of angle in brackets. */
  private static String withoutBrackets(String heading) {
    return Spelling.plain(BRACKETS.matcher(heading).replaceFirst(""));
  }

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }
}
