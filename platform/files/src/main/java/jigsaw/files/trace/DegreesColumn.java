package jigsaw.files.trace;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Topic;
import jigsaw.files.text.Words;
import org.jspecify.annotations.Nullable;

/** A table's latitudes or longitudes. Its methods throw IllegalArgumentException. */
final class DegreesColumn {
  private static final Pattern DEGREES = Pattern.compile("[-+]?\\d*[.,]?\\d+([eE][-+]?\\d+)?");
  private static final Pattern WITH_MINUTES = Pattern.compile("[-+]?\\d{4,5}[.,]\\d+");
  private static final Pattern WITH_FRACTION = Pattern.compile("[.,]\\d*[1-9]");

  /** The letter of {@code lat_s} may as well stand for "smoothed". */
  private static final Pattern LOOSE_LETTER = Pattern.compile("(?i).*(?<!deg)[_.][sw]");

  private static final String COORDINATE = "lat|latitudes?|lon|long|lng|longitudes?";
  private static final String FILLER = "gps|gnss|decimal|deg|degrees?|in|is|plus|positive";

  /**
   * The words of a heading that gives a side and says nothing else. Any other is asked about, since
   * "Drone's latitude" and "West gate lon" have such a word too.
   */
  private static final Pattern GIVES_ONLY_A_SIDE =
      Pattern.compile(
          "((%1$s|%2$s) )*([sw]( (%2$s))*|(south|west)( (%1$s|%2$s))*)"
              .formatted(COORDINATE, FILLER));

  private final CsvTable table;
  private final int index;
  private final HemisphereColumn.Axis axis;
  private final boolean inRadians;
  private final @Nullable HemisphereColumn hemisphere;

  /** Whether its heading, or the user, says that its numbers count westwards or southwards. */
  private final boolean reversed;

  private final boolean sideIsChosen;
  private final boolean unitIsChosen;

  DegreesColumn(CsvTable table, int index, HemisphereColumn.Axis axis, ColumnChoices choices) {
    this.table = table;
    this.index = index;
    this.axis = axis;
    String heading = table.header().cell(index);
    Optional<String> unit = choices.suffix(axis.coordinate(), "deg|rad");
    Optional<String> side = choices.suffix(axis.coordinate(), "[NSEW]");
    sideIsChosen = side.isPresent();
    unitIsChosen = unit.isPresent();
    inRadians =
        unit.map("rad"::equals)
            .orElseGet(
                () ->
                    Stream.concat(Stream.of(heading), table.cellsAbove(index).stream())
                        .anyMatch(Topic.RADIANS::isRaisedByOwnHeading));
    hemisphere = sideIsChosen ? null : HemisphereColumn.in(table, axis, choices);
    reversed =
        side.map(letter -> letter.matches("[SW]"))
            .orElseGet(
                () ->
                    Stream.of(heading, table.unitOf(index))
                        .filter(text -> !LOOSE_LETTER.matcher(text).matches())
                        .filter(text -> GIVES_ONLY_A_SIDE.matcher(Words.of(text).text()).matches())
                        .anyMatch(axis.negativeSide()::isRaisedByOwnHeading));
  }

  int index() {
    return index;
  }

  /** Opens each topic that could change its numbers, and is neither obeyed nor answered. */
  void openTopics(TableQuestions questions) {
    questions.open(index, Topic.DATUM, "convert them");
    if (!unitIsChosen && !inRadians) {
      questions.open(index, Topic.ANGLE_UNIT, "convert them");
      questions.open(index, Topic.RADIANS, "add :rad to the headings of --column lat= and lon=");
    }
    if (!sideIsChosen && !reversed && hemisphere == null) {
      questions.open(index, axis.negativeSide(), "add " + axis.option(heading(), true));
    }
  }

  boolean hasOnlyWholeDegrees() {
    return table.column(index).noneMatch(WITH_FRACTION.asPredicate());
  }

  double degrees(CsvTable.Row row) {
    String text = row.cell(index).replace('\u2212', '-');
    if (!DEGREES.matcher(text).matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a number of degrees");
    }
    if (WITH_MINUTES.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "is '" + text + "' degrees and minutes, as NMEA writes them? Give decimal degrees");
    }
    double angle = Double.parseDouble(text.replace(',', '.'));
    double degrees = inRadians ? Math.toDegrees(angle) : angle;
    if (hemisphere != null) {
      return hemisphere.signed(degrees, row);
    }
    if (reversed && degrees < 0 && !sideIsChosen) {
      throw new IllegalArgumentException(
          "in which hemisphere is %s under '%s'? Add %s if negative numbers are %s, or else %s"
              .formatted(
                  text,
                  heading(),
                  axis.option(heading(), false),
                  axis.negativeWord(),
                  axis.option(heading(), true)));
    }
    return reversed ? -degrees : degrees;
  }

  IntStream columns() {
    return hemisphere == null ? IntStream.of(index) : IntStream.of(index, hemisphere.index());
  }

  String heading() {
    return table.header().cell(index);
  }

  String source() {
    String sign = reversed ? " as degrees " + axis.negativeWord() : "";
    return "'%s'%s"
        .formatted(heading(), hemisphere == null ? sign : " with '" + hemisphere.heading() + "'");
  }
}
