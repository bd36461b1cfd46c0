package jigsaw.files.trace;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Height;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Json;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Lengths.Unit;
import jigsaw.files.text.TableNumbers;
import jigsaw.files.text.Topic;
import jigsaw.files.text.Words;
import org.jspecify.annotations.Nullable;

/** A table's heights above the ground or the sea. Its methods throw IllegalArgumentException. */
record HeightColumn(String role, int index, Unit unit, TableNumbers numbers) {
  /** What loggers write for no height. */
  private static final Pattern NONE =
      Pattern.compile("(?i)|nan|na|n/a|null|(-999|-?(9{4,}|3276[78])|65535)([.,][09]*)?");

  private static final Pattern UNIT_AT_END = Pattern.compile("(?<=[\\d\\s])\\p{L}+$");

  /** A mark that cannot group thousands, as no vehicle is 100,000 m or ft up. */
  private static final Pattern SURELY_DECIMAL =
      Pattern.compile("[-+]?(?![1-9]\\d?[.,]\\d{3}$)\\d*[.,]\\d+");

  /** Brackets hold a unit, unless they say from what the height is measured. */
  private static final Pattern BRACKETS = Pattern.compile("(?i)[(\\[](?!(agl|a?msl)[)\\]])");

  private static final Pattern FACTOR =
      Pattern.compile(
          "(?i)(10+|0[.,]0*1)s? ?(of )?(m|ft|feet)\\b|[x×*/] ?10"
              + "|(?<![a-z])([kh] ?f(ee)?t|kilo ?feet|(ten|hundred|thousand)(th)?s?|fl|flight[ _]?level)(?![a-z])");

  private static final int SAMPLED_ROWS = 10_000;

  /**
   * @param chosenUnit the user's word for the unit, which settles it
   * @param coordinates the columns of degrees, whose marks are decimal
   */
  static HeightColumn of(
      CsvTable table, String role, int index, @Nullable String chosenUnit, int... coordinates) {
    Unit unit =
        chosenUnit == null
            ? statedUnit(table, role, index)
            : Json.constant(Unit.values(), chosenUnit, "unit of height");
    List<String> decimals = cells(table, index).filter(SURELY_DECIMAL.asMatchPredicate()).toList();
    boolean settled = !decimals.isEmpty() && unit != Unit.MM && unit != Unit.CM;
    // Within quotes, even a table with commas between its cells may have decimal commas.
    return new HeightColumn(
        role,
        index,
        unit,
        new TableNumbers(
            !settled && table.separator() == ';' ? ';' : '\t',
            settled ? decimals : cells(table, coordinates).toList()));
  }

  /**
   * Opens the topics of what its heights are measured from.
   *
   * @param isOnlyHeight if not, a title that speaks of the ground or the sea may mean the other
   */
  void openTopics(TableQuestions questions, boolean isOnlyHeight) {
    String ifSo = "add --column " + role + "=none";
    Topic opposite = role.equals(Height.AGL) ? Topic.ABOVE_SEA : Topic.ABOVE_GROUND;
    questions.open(index, Topic.OTHER_ZERO, ifSo);
    questions.askAboutHeading(index, opposite, ifSo);
    if (isOnlyHeight) {
      questions.open(opposite, ifSo);
    }
  }

  /** NaN if the row gives none. */
  double metres(CsvTable.Row row) {
    String cell = row.cell(index);
    if (NONE.matcher(cell).matches()) {
      return Double.NaN;
    }
    Matcher own = UNIT_AT_END.matcher(cell);
    return own.find()
        ? Lengths.metres(numbers.quantity(cell.substring(0, own.start())) + own.group(), unit)
        : unit.toMetres(numbers.quantity(cell));
  }

  /**
   * That of its heading or of a row of units. Metres, if nothing in the table speaks of another.
   */
  private static Unit statedUnit(CsvTable table, String role, int index) {
    String heading = table.header().cell(index);
    List<Unit> stated =
        Stream.concat(Stream.of(heading), table.cellsAbove(index).stream())
            .flatMap(text -> Lengths.unitsIn(text).stream())
            .distinct()
            .toList();
    boolean scaled = FACTOR.matcher(heading + " " + table.unitOf(index)).find();
    if (stated.size() == 1 && !scaled) {
      return stated.getFirst();
    }
    String sign =
        stated.size() > 1
            ? "the table gives it several"
            : scaled
                    || !table.unitOf(index).isEmpty()
                    || Stream.concat(Stream.of(heading), table.cellsAbove(index).stream())
                        .anyMatch(
                            text -> BRACKETS.matcher(text).find() || Lengths.namesOtherUnit(text))
                ? "its own is not known"
                : signOfOtherUnit(table);
    if (sign == null) {
      return Unit.M;
    }
    throw new IllegalArgumentException(
        "in which unit is '%1$s', as %2$s? %4$s --column %3$s=%1$s:m or --column %3$s=%1$s:ft"
            .formatted(
                heading, sign, role, scaled ? "Give it plain metres or feet, and add" : "Add"));
  }

  private static @Nullable String signOfOtherUnit(CsvTable table) {
    List<String> headings = table.header().cells();
    for (int i = 0; i < headings.size(); i++) {
      if (Lengths.unitsIn(headings.get(i)).contains(Unit.FT)
          || (Topic.UNIT.isNamedBy(Words.of(headings.get(i)))
              && table
                  .column(i)
                  .distinct()
                  .anyMatch(
                      cell ->
                          cell.equalsIgnoreCase("imperial")
                              || Lengths.unitsIn(cell).stream()
                                  .anyMatch(unit -> unit != Unit.M)))) {
        return "the column '" + headings.get(i) + "' names another than metres";
      }
    }
    return table.above().stream()
            .anyMatch(
                line ->
                    line.matches("(?i).*units?\\W+imperial.*")
                        || Lengths.unitsIn(line).stream()
                            .anyMatch(unit -> unit != Unit.M && unit != Unit.KM))
        ? "a line above the header names another than metres"
        : null;
  }

  private static Stream<String> cells(CsvTable table, int... columns) {
    return table.stream()
        .limit(SAMPLED_ROWS)
        .flatMap(row -> IntStream.of(columns).mapToObj(row::cell));
  }
}
