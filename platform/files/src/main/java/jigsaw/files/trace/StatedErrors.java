package jigsaw.files.trace;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Lengths.Unit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a column that says how far off each position may be.
 *
 * @param unit that of a cell which has none of its own
 */
record StatedErrors(Unit unit) {
  /** A row that may be further off is no fix. It is a mission's usual {@code position_error}. */
  private static final double MAX_ERROR_M = 30;

  /** No receiver claims fewer millimetres than this. */
  private static final double BEST_RTK_MM = 10;

  /** A track whose best position is this many metres off is of no use. */
  private static final double WORST_BEST_M = 200;

  private static final Pattern LENGTH =
      Pattern.compile("(?:±|\\+/?-|[+~<])? ?(-?\\d+(?:[.,]\\d+)?(?:[eE][-+]?\\d+)?) ?(\\p{L}*)");

  /**
   * Throws IllegalArgumentException with a question, if the column may have either of two units.
   */
  static StatedErrors of(CsvTable table, int column, @Nullable String chosenUnit) {
    String heading = table.header().cell(column);
    return new StatedErrors(
        Optional.ofNullable(chosenUnit)
            .flatMap(Unit::named)
            .or(() -> Lengths.unitsIn(heading + " " + table.unitOf(column)).stream().findFirst())
            .orElseGet(() -> unstatedUnit(table, column)));
  }

  /**
   * MAVLink and u-blox give "hAcc" in whole millimetres. ArduPilot's logs and phones give metres.
   */
  private static Unit unstatedUnit(CsvTable table, int column) {
    String heading = table.header().cell(column);
    if (!FixColumn.plain(heading).endsWith("hacc")
        || FixColumn.numbers(table, column).anyMatch(value -> value % 1 != 0)) {
      return Unit.M;
    }
    double least =
        FixColumn.numbers(table, column)
            .filter(value -> value > 0)
            .min(Double::compare)
            .orElse(0.0);
    if (least >= BEST_RTK_MM && least < WORST_BEST_M) {
      throw new IllegalArgumentException(
          "is '%s' in millimetres or in metres? Add --column %s or --column %s"
              .formatted(
                  heading,
                  TableQuestions.quoted("fix=" + heading + ":mm"),
                  TableQuestions.quoted("fix=" + heading + ":m")));
    }
    return least < BEST_RTK_MM ? Unit.M : Unit.MM;
  }

  boolean isLength(String cell) {
    return !Double.isNaN(metres(cell));
  }

  /** For a cell that is a length. An iPhone writes -1 while its position is not valid. */
  boolean deniesFix(String cell) {
    double metres = metres(cell);
    return metres < 0 || metres > MAX_ERROR_M;
  }

  /** NaN if the cell is no length. */
  double metres(String cell) {
    Matcher parts = LENGTH.matcher(cell);
    if (!parts.matches()) {
      return Double.NaN;
    }
    double number = Double.parseDouble(parts.group(1).replace(',', '.'));
    Optional<Unit> own = parts.group(2).isEmpty() ? Optional.of(unit) : Unit.named(parts.group(2));
    return own.map(each -> number * each.toMetres(1)).orElse(Double.NaN);
  }
}
