package jigsaw.files.trace;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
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
              + "(?:[ _.]?(?:time|date|stamp))*(?: ?[(\\[][ymdhs:./ -]+)?[)\\]\\s,;|\"]*$");

  private static final Pattern SURELY_ZONES =
      Pattern.compile("\\b((utc|gmt|tz) ?offset|time ?zone|tz)\\b");
  private static final Pattern PERHAPS_ZONES = Pattern.compile("\\b(offset|zone)\\b");
  private static final Pattern OFFSET = Pattern.compile("[-+](0\\d|1[0-4]):?[0-5]\\d");

  /** Such letters name several zones, but never UTC. */
  private static final Pattern LETTERS =
      Pattern.compile(
          "[(\\[](?!GMT|WET|TEXT|UNIT|LAST)[A-Z]{2,3}T[)\\]]"
              + "|(?!est|ist)(?i)(?<![a-z])([ce]es?t|mes?z|[bijk]st|([ecmp]|a[ecwk]|nz)[sd]t)(?![a-z])");

  private static final Pattern NOT_UTC =
      Pattern.compile("(?i)(?<![a-z])no[nt][ _-]?(in[ _])?(UTC|GMT|Zulu)");

  /** No value, a name of UTC, or a fraction that is no count of hours, as a length would be. */
  private static final Pattern NO_OTHER_ZONE =
      Pattern.compile(
          "(?i)|-+|n/?a|nan|null|none|unknown|WET|UCT|Greenwich Mean Time|(\\(UTC\\) )?(coordinated )?universal( time)?"
              + "|[-+]?\\d*[.,](?!(0|5|75)0*$)\\d+(e[-+]?\\d+)?");

  /** A zone's name or offset, in brackets or called a zone, in a text that does not say UTC. */
  private static final Pattern NAMED =
      Pattern.compile(
          "^(?!.*(?i:UTC|GMT|Zulu)).*?(?:[(\\[]|(?i:zone)[:= ]+)"
              + "([A-Z][a-z]+(?:/[A-Z][\\w-]+)+|[-+](?:0\\d|1[0-4]):[0-5]\\d)");

  private static final Pattern NO_OFFSET = Pattern.compile("Z|[-+]?0[0:.,]*");
  private static final Set<String> NAMES = ZoneId.getAvailableZoneIds();

  private final CsvTable table;
  private final Map<String, ZoneId> ofAllRows = new LinkedHashMap<>();
  private final List<String> inLetters = new ArrayList<>();
  private final List<Integer> sure;
  private final List<Integer> columns;

  /**
   * {@code described} are the columns whose headings and units speak of the rows' times, the time's
   * first.
   */
  StatedZones(CsvTable table, List<Integer> described) {
    this.table = table;
    Stream.concat(
            described.stream().flatMap(i -> Stream.of(table.header().cell(i), table.unitOf(i))),
            table.above().stream())
        .forEach(text -> in(text).ifPresent(zone -> ofAllRows.put(text, zone)));
    String heading = table.header().cell(described.getFirst());
    if (LETTERS.matcher(heading).find() || NOT_UTC.matcher(heading).find()) {
      inLetters.add(heading);
    }
    // Beside times whose own heading gives their zone, a column tells the local one.
    boolean isSettled = ofAllRows.containsKey(heading);
    sure = isSettled ? List.of() : headed(SURELY_ZONES);
    columns =
        isSettled
            ? List.of()
            : Stream.concat(sure.stream(), headed(PERHAPS_ZONES).stream()).distinct().toList();
  }

  /** Gives each zone that is stated for the row, with the words that state it. */
  void forEach(CsvTable.Row row, BiConsumer<String, ZoneId> action) {
    ofAllRows.forEach(action);
    for (int column : columns) {
      zoneAt(row, column).ifPresent(zone -> action.accept(table.header().cell(column), zone));
    }
  }

  /** A heading under which the row has a zone that is not understood, and so is not UTC. */
  Optional<String> unknown(CsvTable.Row row) {
    return Stream.concat(
            inLetters.stream(),
            sure.stream()
                .filter(
                    column ->
                        !NO_OTHER_ZONE.matcher(row.cell(column)).matches()
                            && zoneAt(row, column).isEmpty())
                .map(table.header()::cell))
        .findFirst();
  }

  private Optional<ZoneId> zoneAt(CsvTable.Row row, int column) {
    String cell = row.cell(column);
    // Under a heading that may mean a length, -1250 is one, but +0200 and -0500 are not.
    if ((OFFSET.matcher(cell).matches() && (!cell.matches("-1\\d+") || sure.contains(column)))
        || (cell.contains("/") && NAMES.contains(cell))) {
      return Optional.of(ZoneId.of(cell));
    }
    return sure.contains(column) && NO_OFFSET.matcher(cell).matches()
        ? Optional.of(ZoneOffset.UTC)
        : in(cell);
  }

  /** That which a heading or a title names. */
  static Optional<ZoneId> in(String text) {
    if (NOT_UTC.matcher(text).find()) {
      return Optional.empty();
    }
    return IN_TEXT
        .matcher(text)
        .results()
        .findFirst()
        .<ZoneId>map(
            zone ->
                zone.group(1) == null
                    ? ZoneOffset.UTC
                    : ZoneOffset.ofHoursMinutes(
                        Integer.parseInt(zone.group(1) + zone.group(2)),
                        zone.group(3) == null
                            ? 0
                            : Integer.parseInt(zone.group(1) + zone.group(3))))
        .or(
            () ->
                NAMED
                    .matcher(text)
                    .results()
                    .map(named -> named.group(1))
                    .filter(name -> NAMES.contains(name) || OFFSET.matcher(name).matches())
                    .map(ZoneId::of)
                    .findFirst());
  }

  private List<Integer> headed(Pattern words) {
    return IntStream.range(0, table.header().cells().size())
        .filter(i -> words.matcher(Spelling.words(table.header().cell(i))).find())
        .boxed()
        .toList();
  }
}
