package jigsaw.files.trace;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Words;
import jigsaw.files.text.ZoneWords;
import jigsaw.files.text.ZoneWords.Context;
import jigsaw.files.text.ZoneWords.Mention;

/** The time zones that a table names: in headings, above its header, or in a column of zones. */
final class StatedZones {
  private static final Pattern SURELY_ZONES =
      Words.phrase("(utc|gmt|tz) offset|(time|zeit) zone|tz");
  private static final Pattern PERHAPS_ZONES = Words.phrase("offset|zone");

  /** Under a heading that may mean a length, -1200 is one, but +0200 and -0500 are not. */
  private static final Pattern LENGTH = Pattern.compile("-1\\d+");

  private static final Pattern COUNT = Pattern.compile("(?i)([-+]?\\d*[.,]?\\d+(e[-+]?\\d+)?) ?h?");
  private static final Pattern NO_VALUE = Pattern.compile("(?i)|-+|n/?a|nan|null|none|unknown");
  private static final int MAX_REMEMBERED = 1000;

  private final CsvTable table;
  private final Map<String, List<Mention>> ofAllRows = new LinkedHashMap<>();

  /** By column, what its cells have been found to say. */
  private final Map<Integer, Map<String, List<Mention>>> ofCells = new LinkedHashMap<>();

  /**
   * @param described the columns whose headings and units speak of the rows' times, the time's
   *     first
   */
  StatedZones(CsvTable table, List<Integer> described, ColumnChoices choices) {
    this.table = table;
    for (int column : described) {
      for (String text : List.of(table.header().cell(column), table.unitOf(column))) {
        ofAllRows.put(text, ZoneWords.in(text, Context.TIME));
      }
    }
    if (!choices.ignoresTitle()) {
      table.above().forEach(line -> ofAllRows.putIfAbsent(line, ZoneWords.in(line, Context.ANY)));
    }
    // Beside times whose own heading gives their zone, a column tells the local one.
    if (of(table.header().cell(described.getFirst())).isEmpty()) {
      IntStream.range(0, table.header().cells().size())
          .filter(i -> !described.contains(i) && !choices.ignores(table.header().cell(i)))
          .filter(i -> isHeaded(i, SURELY_ZONES) || isHeaded(i, PERHAPS_ZONES))
          .forEach(i -> ofCells.put(i, new HashMap<>()));
    }
  }

  /** The zone of a time's heading, if that names one and no other. */
  static Optional<ZoneId> of(String heading) {
    List<Mention> mentions =
        ZoneWords.in(heading, Context.TIME).stream()
            .filter(mention -> !mention.equals(Mention.NOT_UTC))
            .distinct()
            .toList();
    return mentions.size() == 1 ? mentions.getFirst().zone() : Optional.empty();
  }

  /** Gives each zone that is stated for the row, with the heading or title that states it. */
  void forEach(CsvTable.Row row, BiConsumer<String, Mention> action) {
    ofAllRows.forEach((text, mentions) -> mentions.forEach(each -> action.accept(text, each)));
    ofCells.forEach(
        (column, known) -> {
          if (known.size() > MAX_REMEMBERED) {
            known.clear();
          }
          known
              .computeIfAbsent(row.cell(column), cell -> inCell(column, cell))
              .forEach(each -> action.accept(table.header().cell(column), each));
        });
  }

  private List<Mention> inCell(int column, String cell) {
    if (!isHeaded(column, SURELY_ZONES)) {
      return LENGTH.matcher(cell).matches() ? List.of() : ZoneWords.in(cell, Context.ANY);
    }
    List<Mention> named = ZoneWords.in(cell.replaceFirst("^(Z|00:00)$", "UTC"), Context.TIME);
    if (!named.isEmpty() || NO_VALUE.matcher(cell).matches()) {
      return named;
    }
    if (!COUNT.matcher(cell).matches()) {
      return List.of(Mention.NOT_UTC);
    }
    // A fraction that is no count of hours is a length, such as a translation along z.
    double count = Double.parseDouble(cell.replaceAll("(?i) ?h", "").replace(',', '.'));
    return ZoneWords.ofCount(count)
        .map(List::of)
        .orElse(count % 1 == 0 ? List.of(Mention.NOT_UTC) : List.of());
  }

  private boolean isHeaded(int column, Pattern words) {
    return Words.of(table.header().cell(column)).have(words);
  }
}
