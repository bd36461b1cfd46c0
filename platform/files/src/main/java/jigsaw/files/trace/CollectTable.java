package jigsaw.files.trace;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import jigsaw.core.log.Event;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;

/** Reads a sensor's own table, in which each row is one collect. */
public final class CollectTable {
  /** In a table of positions these name an agent. Here they more likely name a picture. */
  private static final List<String> OF_A_ROW = List.of("name", "id");

  /** These say what a row is, or where it counts. */
  private static final List<String> OF_A_MEANING =
      List.of("kind", "type", "event", "action", "sensor", "site", "place");

  private static final Pattern NO_SECONDS = Pattern.compile("(^|[ T])\\d{1,2}:\\d\\d(?![:.,\\d])");

  private CollectTable() {}

  /**
   * The times and positions of that agent's rows. It refuses a table that may say anything else.
   *
   * @param isAgent whether a name is on the roster
   * @param isExpected whether the user has said that the table covers a time
   */
  public static List<Event> read(
      Path file,
      TrackCsv reader,
      String agent,
      Predicate<String> isAgent,
      String kind,
      LongPredicate isExpected,
      Consumer<FileProblem> notes) {
    CsvTable table = TrackColumns.readTable(file, reader.headings());
    Map<String, String> headings = new HashMap<>(reader.headings());
    Predicate<String> mayBeAgent =
        isAgent.or(
            cell ->
                Spelling.plain(cell).equals(Spelling.plain(agent))
                    && cell.chars().anyMatch(Character::isLetter));
    headings.computeIfAbsent("agent", _ -> headingOfAgents(table, mayBeAgent));
    TrackColumns columns = new TrackColumns(file, table, headings, reader.ignored());
    requireSeconds(file, table, columns);
    boolean mayBeNumbered =
        !reader.headings().containsKey("agent") && columns.of("agent") == TrackColumns.ABSENT;
    for (int column : columns.leftOut()) {
      if (mayBeNumbered && table.stream().map(row -> row.cell(column)).anyMatch(isAgent)) {
        throw columns.question(
            "does '%s' number the robots? Add --column agent=HEADING with the column that does, or --column agent=none if every row is this robot's"
                .formatted(columns.heading(column)));
      }
      if (OF_A_MEANING.contains(Spelling.plain(table.header().cell(column)))) {
        requireOnlyCollects(file, table, column, kind);
      }
    }
    // Each row counts at its own place, so the order of those that share a time changes nothing.
    Map<String, List<Event>> tracks =
        new TrackCsv(
                headings,
                reader.ignored(),
                reader.zone(),
                reader.dateOrder(),
                RowOrder.OLDEST_FIRST)
            .readWhole(file, isExpected, notes);
    if (tracks.isEmpty() || "none".equals(headings.get("agent"))) {
      return tracks.values().stream().findAny().orElse(List.of());
    }
    List<Event> own = tracks.get(agent);
    if (own == null) {
      throw new InputException(
          file.toString(),
          table.header().line(),
          "no row has %s under '%s'. If every row is that robot's all the same, add --column agent=none"
              .formatted(agent, headings.get("agent")));
    }
    for (CsvTable.Row row : table.rows()) {
      String name = row.cell(columns.of("agent"));
      if (tracks.containsKey(name) && !name.equals(agent) && !isAgent.test(name)) {
        throw new InputException(
            file.toString(),
            row.line(),
            "no robot is known here as '%s'. Write %s if the row is this robot's, and else remove it"
                .formatted(name, agent));
      }
    }
    return own;
  }

  private static void requireSeconds(Path file, CsvTable table, TrackColumns columns) {
    for (CsvTable.Row row : table.rows()) {
      if (NO_SECONDS.matcher(row.cell(columns.of("time"))).find()
          && NO_SECONDS.matcher(columns.when().text(row)).find()) {
        throw new InputException(
            file.toString(), row.line(), "its time has no seconds; save it again with them");
      }
    }
  }

  private static String headingOfAgents(CsvTable table, Predicate<String> isAgent) {
    for (int i = 0; i < table.header().cells().size(); i++) {
      int column = i;
      String heading = table.header().cell(column);
      if ((TrackColumns.isUsualFor("agent", heading) && !OF_A_ROW.contains(Spelling.plain(heading)))
          || table.stream().map(row -> row.cell(column)).anyMatch(cell -> isName(cell, isAgent))) {
        return heading;
      }
    }
    return "none";
  }

  /** A robot may be called 7, but so is the seventh picture. */
  private static boolean isName(String cell, Predicate<String> isAgent) {
    return !cell.chars().allMatch(Character::isDigit) && isAgent.test(cell);
  }

  private static void requireOnlyCollects(Path file, CsvTable table, int column, String kind) {
    List<String> harmless = List.of("", "collect", Spelling.plain(kind));
    for (CsvTable.Row row : table.rows()) {
      if (!harmless.contains(Spelling.plain(row.cell(column)))) {
        throw new InputException(
            file.toString(),
            row.line(),
            ("the column '%s' says '%s', but each row would count as a collect of %s at its position."
                    + " Keep only such rows, and remove that column")
                .formatted(table.header().cell(column), row.cell(column), kind));
      }
    }
  }
}
