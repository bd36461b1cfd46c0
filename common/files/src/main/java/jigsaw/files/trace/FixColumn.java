package jigsaw.files.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import org.jspecify.annotations.Nullable;

/** A column in which a tracker or an autopilot says whether a row's position is a fix. */
record FixColumn(int index, String heading, Scale scale) {
  /** What the column's numbers mean. Its heading, without case and punctuation, tells which. */
  enum Scale {
    /** True for no fix. */
    FAULT(
        ".*(invalid|no(fix|gps|gnss)|stale|outdated|deadreckoning|(gps|gnss|fix|signal)lost|(gps|gnss)(is)?(jammed|spoofed|denied|error|fail(ed|ure)?|glitch))|(is)?(jammed|spoofed)"),
    /** True for a fix. */
    FLAG(
        "((is|has)?(gps|gnss|fix|pos|position|loc|location|latlon|xy)*(is)?valid(ity|fix|flag|gps|position)?|.*(gps|gnss|fix|position)(valid|ok)|has(gps)?fix|(is)?(located|positioned))"),
    /** As in MAVLink and NMEA's GSA: 2 is a 2D fix. */
    TYPE(".*(fixtype|fixmode)"),
    /** As in NMEA's GGA: 0 is none, and 6 to 8 are estimated, typed in or simulated. */
    QUALITY(".*(fix|gps|gnss)qual(ity)?(ind|indicator)?"),
    /** A flag, or a type if its numbers go beyond 1. */
    FLAG_OR_TYPE("fix|.*((gps|gnss)(fix|lock|status|state|mode)|fixstatus|fixstate)"),
    SATELLITES(
        "(.*gps|gnss)?(n|num|numberof|noof)?(sat|sats|satellites|sv|svs)(count|used|visible|inuse)?|.*gpsnum"),
    /** Receivers write 99.99 or more while they have no fix. */
    DILUTION("(gps|gnss)?[hp]dop"),
    /** As in ROS's NavSatStatus: -1 is none. */
    ROS("(field)?statusstatus"),
    /** It may be about something else, so only plain words count. */
    UNSURE("status|state|mode|quality|gps|gnss|navstat|posmode");

    private final String headings;

    Scale(String headings) {
      this.headings = headings;
    }
  }

  private static final Pattern NUMBER = Pattern.compile("-?\\d+([.,]\\d+)?");
  private static final Pattern NO_FIX =
      Pattern.compile(
          ".*(nofix|nogps|nognss|nosignal|nolock|notvalid|notfixed|invalid|deadreckoning|no[23]dfix|(gps|gnss|fix|signal)(is)?(lost|jam|spoof|off|err|fail|denied)).*|v|void|stale|estimated|searching|acquiring");
  private static final Pattern NO =
      Pattern.compile(
          "f|false|falsch|faux|falso|n|no|none|off|bad|lost|dr|na|nan|null|unknown|unavailable|timeonly");

  /** Made only of words that tell of a fix, since any other may deny it. */
  private static final Pattern YES =
      Pattern.compile(
          "t|true|wahr|vrai|verdadero|y|yes|on|a|d|ok|good|valid|active|(fixed|fix|float|locked|lock|[23]d|d?gps|d?gnss|rtk|sbas|ppp|sps|static|single|autonomous|differential|type|mode|status|solution|ok|good|valid)++");

  /**
   * The table's columns of this sort.
   *
   * @param chosen a heading that the user has named as one more, {@code usual} for no more, {@code
   *     none} for none at all, or null
   * @throws IllegalArgumentException with a question, if a column may or may not be one
   */
  static List<FixColumn> allIn(CsvTable table, @Nullable String chosen) {
    List<String> headings = table.header().cells();
    boolean receiver =
        headings.stream()
            .map(FixColumn::scaleOf)
            .anyMatch(scale -> scale == Scale.SATELLITES || scale == Scale.DILUTION);
    List<FixColumn> columns = new ArrayList<>();
    for (int i = 0; i < headings.size(); i++) {
      String heading = headings.get(i);
      Scale scale = scaleOf(heading);
      if (chosen != null && plain(heading).equals(plain(chosen))) {
        Scale told = scale == null || scale == Scale.UNSURE ? Scale.FLAG_OR_TYPE : scale;
        columns.add(new FixColumn(i, heading, told).settled(table));
      } else if (scale != null && !"none".equalsIgnoreCase(chosen)) {
        FixColumn column = new FixColumn(i, heading, scale);
        if (scale == Scale.UNSURE && chosen == null) {
          column.askIfItMayTell(table, receiver);
        }
        // A logger that lacks a value leaves its whole column empty, or its count at 0.
        if (column
            .cells(table)
            .anyMatch(
                cell -> !cell.isEmpty() && !(scale == Scale.SATELLITES && cell.equals("0")))) {
          columns.add(column.settled(table));
        }
      }
    }
    return columns;
  }

  /** Throws IllegalArgumentException with a question if the value is not understood. */
  boolean deniesFix(CsvTable.Row row) {
    String cell = row.cell(index);
    if (NUMBER.matcher(cell).matches()) {
      return deniesFix(number(cell));
    }
    String word = plain(cell);
    boolean no = NO.matcher(word).matches();
    if (NO_FIX.matcher(word).matches()) {
      return true;
    } else if (word.isEmpty() || scale == Scale.UNSURE) {
      return scale == Scale.FLAG;
    } else if (no || YES.matcher(word).matches()) {
      return scale == Scale.FAULT ? !no : no;
    }
    throw new IllegalArgumentException(
        "does '%s' in the column '%s' mean a fix? Write true or false, or add --column fix=none"
            .formatted(cell, heading));
  }

  /** Whether the row's fix is 2D. Receivers then write 0 or an old value for its height. */
  boolean deniesHeight(CsvTable.Row row) {
    String cell = row.cell(index);
    return NUMBER.matcher(cell).matches()
        ? (scale == Scale.TYPE && number(cell) < 3)
            || (scale == Scale.SATELLITES && number(cell) < 4)
        : plain(cell).contains("2d");
  }

  private boolean deniesFix(double value) {
    return switch (scale) {
      case FAULT -> value != 0;
      case FLAG, FLAG_OR_TYPE -> value <= 0;
      case TYPE -> value < 2;
      case QUALITY -> value <= 0 || (value >= 6 && value <= 8);
      case SATELLITES -> value < 3;
      case DILUTION -> value >= 99;
      case ROS -> value < 0;
      case UNSURE -> false;
    };
  }

  private FixColumn settled(CsvTable table) {
    // An error may also be a distance.
    if (plain(heading).endsWith("error")
        && numbers(table).anyMatch(value -> value != 0 && value != 1)) {
      return new FixColumn(index, heading, Scale.UNSURE);
    }
    return scale == Scale.FLAG_OR_TYPE && numbers(table).anyMatch(value -> value > 1)
        ? new FixColumn(index, heading, Scale.TYPE)
        : this;
  }

  /** Under such a heading, 0 is no fix to ArduPilot, a fix to ROS, and "under way" to a ship. */
  private void askIfItMayTell(CsvTable table, boolean receiver) {
    boolean low =
        numbers(table).anyMatch(value -> value <= 1)
            || cells(table).anyMatch(cell -> NO.matcher(plain(cell)).matches());
    if (low && (receiver || cells(table).distinct().limit(2).count() > 1)) {
      throw new IllegalArgumentException(
          "does the column '%1$s' say whether a row has a fix? Add --column fix=%1$s if 0 or false means none, or else --column fix=usual"
              .formatted(heading));
    }
  }

  private Stream<String> cells(CsvTable table) {
    return table.stream().map(row -> row.cell(index));
  }

  private Stream<Double> numbers(CsvTable table) {
    return cells(table).filter(NUMBER.asMatchPredicate()).map(FixColumn::number);
  }

  private static double number(String cell) {
    return Double.parseDouble(cell.replace(',', '.'));
  }

  private static @Nullable Scale scaleOf(String heading) {
    // Exports put the message's name first, as in GPS_RAW_INT.satellites_visible.
    List<String> forms = List.of(plain(heading), plain(heading.replaceFirst(".*[.:/]", "")));
    return Stream.of(Scale.values())
        .filter(scale -> forms.stream().anyMatch(form -> form.matches(scale.headings)))
        .findFirst()
        .orElse(null);
  }

  static String plain(String text) {
    return text.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }
}
