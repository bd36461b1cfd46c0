package jigsaw.files.trace;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Spelling;

/** The time zones that a table names: in headings, above its header, or in a column of zones. */
final class StatedZones {
  /** Anything after it but a word for a time, as in GMT/BST, may mean another zone. */
  private static final Pattern IN_TEXT =
      Pattern.compile(
          "(?i)(?:^|[^a-z/]|time|date|stamp)(?:UTC|GMT|Zulu)(?: ?([-+]) ?(0?\\d|1[0-4])(?::?([0-5]\\d))?)?"
              + "(?:[ _.]?(?:time|date|stamp))*[)\\]\\s,;|\"]*$");

  private static final Pattern SURELY_ZONES =
      Pattern.compile("\\b((utc|gmt|tz) ?offset|time ?zone|tz)\\b");
  private static final Pattern PERHAPS_ZONES = Pattern.compile("\\b(offset|zone)\\b");
  private static final Pattern OFFSET = Pattern.compile("[-+](0\\d|1[0-4]):[0-5]\\d");
  private static final Pattern NO_OFFSET = Pattern.compile("Z|[-+]?0[0:.,]*");
  private static final Set<String> NAMES = ZoneId.getAvailableZoneIds();

  private final CsvTable table;
  private final Map<String, ZoneId> ofAllRows = new LinkedHashMap<>();
  private final List<Integer> sure;
  private final List<Integer> columns;

  /** {@code described} are the columns whose headings and units speak of the rows' times. */
  StatedZones(CsvTable table, IntStream described) {
    this.table = table;
    Stream.concat(
            described.boxed().flatMap(i -> Stream.of(table.header().cell(i), table.unitOf(i))),
            table.above().stream())
        .forEach(text -> in(text).ifPresent(zone -> ofAllRows.put(text, zone)));
    sure = headed(SURELY_ZONES);
    columns = Stream.concat(sure.stream(), headed(PERHAPS_ZONES).stream()).distinct().toList();
  }

  /** Gives each zone that is stated for the row, with the words that state it. */
  void forEach(CsvTable.Row row, BiConsumer<String, ZoneId> action) {
    ofAllRows.forEach(action);
    for (int column : columns) {
      String cell = row.cell(column);
      if (OFFSET.matcher(cell).matches() || (cell.contains("/") && NAMES.contains(cell))) {
        action.accept(table.header().cell(column), ZoneId.of(cell));
      } else if (sure.contains(column) && NO_OFFSET.matcher(cell).matches()) {
        action.accept(table.header().cell(column), ZoneOffset.UTC);
      } else {
        in(cell).ifPresent(zone -> action.accept(table.header().cell(column), zone));
      }
    }
  }

  /** That which a heading or a title names. */
  static Optional<ZoneId> in(String text) {
    return IN_TEXT
        .matcher(text)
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

  private List<Integer> headed(Pattern words) {
    return IntStream.range(0, table.header().cells().size())
        .filter(i -> words.matcher(Spelling.words(table.header().cell(i))).find())
        .boxed()
        .toList();
  }
}
