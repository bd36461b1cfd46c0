package jigsaw.files.trace;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Topic;
import org.jspecify.annotations.Nullable;

/** A column that gives the sign of a latitude or a longitude, as GPS loggers and EXIF do. */
record HemisphereColumn(int index, String heading, Axis axis) {
  /** Headings of directions, whose letters are no hemisphere. */
  private static final String COMPASS = ".*(course|heading|bearing|compass|wind|yaw).*";

  /** A cell with one is no hemisphere. That is quick to see, and holds for most. */
  private static final Pattern DIGIT = Pattern.compile("\\d");

  /** The patterns match headings and values without case and punctuation. */
  enum Axis {
    NS(
        "lat(itude)?",
        "ns|northsouth",
        "n|north|n[ew]",
        "s|south|s[ew]",
        "so|s[uü]d|sur|sul|z|zuid|ю|юш|南|南纬|南緯"),
    EW(
        "(lon|lng|long|longitude)",
        "ew|we|eastwest",
        "e|east|[ns]e",
        "w|west|[ns]w",
        "o|oeste|ouest|ovest|з|зд|西|西经|西経");

    private final String headings;
    private final String positive;
    private final String negative;

    /** What may be the negative side in another language. */
    private final String foreign;

    private final String ofCoordinate;

    Axis(String coordinate, String own, String positive, String negative, String foreign) {
      this.headings =
          "hemisphere|(.*gps)?(%1$s)?(%2$s)(ind|indicator)?|(.*gps)?%1$s(ref|dir|direction|hem|hemi|hemisphere)"
              .formatted(coordinate, own);
      this.positive = positive;
      this.negative = negative;
      this.foreign = foreign;
      this.ofCoordinate = "(gps)?" + coordinate + ".*";
    }

    /** Its name under {@code --column}. */
    String role() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** The role of the column whose sign it gives. */
    String coordinate() {
      return this == NS ? "lat" : "lon";
    }

    Topic negativeSide() {
      return this == NS ? Topic.SOUTH : Topic.WEST;
    }

    String negativeWord() {
      return this == NS ? "south" : "west";
    }

    /** The option by which the numbers under that heading count towards one side. */
    String option(String heading, boolean negative) {
      return "--column "
          + TableQuestions.quoted(
              coordinate() + "=" + heading + ":" + name().charAt(negative ? 1 : 0));
    }

    private boolean knows(String word) {
      return word.matches(positive) || word.matches(negative);
    }
  }

  /**
   * The table's column for this axis, or null.
   *
   * @throws IllegalArgumentException with a question, if a column may or may not be it
   */
  static @Nullable HemisphereColumn in(CsvTable table, Axis axis, ColumnChoices choices) {
    String chosen = choices.heading(axis.role());
    List<String> headings = table.header().cells();
    for (int i = 0; i < headings.size(); i++) {
      HemisphereColumn column = new HemisphereColumn(i, headings.get(i), axis);
      String heading = plain(column.heading);
      if (chosen != null
          ? heading.equals(plain(chosen))
          : heading.matches(axis.headings)
              && !choices.ignores(column.heading)
              && column.isUsed(table)) {
        return column;
      }
    }
    if (chosen == null) {
      askIfAnyMayBe(table, axis, choices);
    }
    return null;
  }

  /** Throws IllegalArgumentException if the row leaves the sign in doubt. */
  double signed(double degrees, CsvTable.Row row) {
    String word = plain(row.cell(index));
    if (word.matches(axis.negative)) {
      return -Math.abs(degrees);
    } else if (word.matches(axis.positive) && degrees < 0) {
      throw new IllegalArgumentException(
          "%s and '%s' in the column '%s' disagree".formatted(degrees, row.cell(index), heading));
    } else if (!word.matches(axis.positive) && degrees > 0) {
      throw new IllegalArgumentException(
          "which hemisphere is '%s' in the column '%s'? Write N, S, E or W, or add --column %s=none"
              .formatted(row.cell(index), heading, axis.role()));
    }
    return degrees;
  }

  /** A column that is empty, or tells only of the other axis, says nothing of this one. */
  private boolean isUsed(CsvTable table) {
    Axis other = axis == Axis.NS ? Axis.EW : Axis.NS;
    return table.stream()
        .map(row -> plain(row.cell(index)))
        .anyMatch(word -> axis.knows(word) || !(word.isEmpty() || other.knows(word)));
  }

  /** One cell that could turn a sign is enough, whatever the others hold. */
  private static void askIfAnyMayBe(CsvTable table, Axis axis, ColumnChoices choices) {
    List<String> headings = table.header().cells();
    Map<Integer, Pattern> suspects = new LinkedHashMap<>();
    for (int i = 0; i < headings.size(); i++) {
      String name = plain(headings.get(i));
      if (!choices.ignores(headings.get(i)) && !name.matches(COMPASS)) {
        String anyLetter = name.matches(axis.ofCoordinate) ? "|[\\p{L}&&[^ne]]" : "";
        suspects.put(i, Pattern.compile(axis.negative + "|" + axis.foreign + anyLetter));
      }
    }
    // Each pass parses the whole table again, so there is one for all columns.
    for (CsvTable.Row row : table.rows()) {
      suspects.forEach(
          (column, suspect) -> {
            String cell = row.cell(column);
            if (!DIGIT.matcher(cell).find() && suspect.matcher(plain(cell)).matches()) {
              throw new IllegalArgumentException(
                  "does the column '%1$s' give the hemisphere? Add --column %2$s=%1$s if so, or else --column %2$s=none"
                      .formatted(headings.get(column), axis.role()));
            }
          });
    }
  }

  private static String plain(String text) {
    return FixColumn.plain(text);
  }
}
