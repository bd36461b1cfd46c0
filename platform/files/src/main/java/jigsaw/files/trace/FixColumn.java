package jigsaw.files.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Topic;
import jigsaw.files.text.TopicWatch;
import jigsaw.files.text.Words;
import org.jspecify.annotations.Nullable;

/** A column in which a tracker or an autopilot says whether a row's position is a fix. */
final class FixColumn {
  /** What the column's numbers mean. Its heading, without case and punctuation, tells which. */
  enum Scale {
    /** True for no fix. */
    FAULT(
        ".*(invalid|no(fix|gps|gnss)|stale|outdated|deadreckoning|(gps|gnss|fix|signal)lost|(gps|gnss)(is)?(jammed|spoofed|denied|error|fail(ed|ure)?|glitch))"
            + "|(location|position|fix)?(is)?(jammed|spoofed|(from)?mock(ed)?|simulated|(inter|extra)polated|estimated|predicted|cached)(location|position|fix|provider)?"),
    /** True for a fix. */
    FLAG(
        "((is|has)?(gps|gnss|fix|pos|position|loc|location|latlon|xy)*(is)?valid(ity|fix|flag|gps|position)?|.*(gps|gnss|fix|position)(is)?(valid|ok|used|available|healthy)|(has|using)(gps|gnss|fix)+|(is)?(located|positioned))"),
    /** As in MAVLink, ArduPilot's logs and NMEA's GSA: 2 is a 2D fix. */
    TYPE(".*(fixtype|fixmode)"),
    /** As in NMEA's GGA: 0 is none, and 6 to 8 are estimated, typed in or simulated. */
    QUALITY(".*(fix|gps|gnss)qual(ity)?(ind|indicator)?"),
    /** A flag, or else a type or a quality if its numbers go beyond 1. */
    FLAG_OR_TYPE("fix|.*((gps|gnss)(fix|lock|status|state|mode)|fixstatus|fixstate)"),
    SATELLITES(
        "(.*gps|gnss)?(n|num|numberof|noof)?(sat|sats|satellites|sv|svs)(count|used|visible|inuse)?|.*gpsnum"),
    /** Bars of reception: 0 is none. */
    LEVEL(".*(gps|gnss)(signal)?(level|strength|signal)"),
    /** Receivers write 99.99 or more while they have no fix. */
    DILUTION("(gps|gnss)?[hp]dop"),
    /** How far off the position may be. */
    ERROR("(horizontal|hor|h|gps|gnss|pos|position|location)*(accuracy|uncertainty)|hacc|ehpe"),
    /** As in ROS's NavSatStatus: -1 is none. */
    ROS("(field)?statusstatus"),
    /** It may be about something else, so only plain words count. */
    UNSURE("status|state|mode|quality|gps|gnss|navstat|(pos|faa|nmea)mode|modeind(icator)?");

    private final String headings;

    Scale(String headings) {
      this.headings = headings;
    }
  }

  private static final int MAX_REMEMBERED = 1000;
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern FIX_IS_BACK =
      Words.phrase("(gps|gnss|fix) (signal )?(is )?(restored|regained|recovered|re acquired|back)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+([.,]\\d+)?");

  /** What denies a fix in such a column, besides what does so anywhere. V and E are NMEA's. */
  private static final Pattern NO_FIX =
      Pattern.compile(
          ".*(nosignal|nolock|notvalid|notfixed|invalid|signal(is)?(lost|jam|spoof|off|err|fail|denied)).*|v|e+n*|void|stale|estimated|searching|acquiring");

  /** In NMEA's modes, M is typed in and S is simulated. */
  private static final Pattern NO =
      Pattern.compile(
          "f|false|falsch|faux|falso|n|no|none|off|bad|lost|dr|m|s|na|nan|null|unknown|unavailable|timeonly");

  /** Made only of words that tell of a fix, since any other may deny it. */
  private static final Pattern YES =
      Pattern.compile(
          "t|true|wahr|vrai|verdadero|y|yes|on|a|d|p|r|ok|good|valid|active|(fixed|fix|float|locked|lock|[23]d|d?gps|d?gnss|rtk|sbas|ppp|sps|static|single|autonomous|differential|type|mode|status|solution|ok|good|valid)++");

  private final int index;
  private final String heading;
  private final Scale scale;
  private final @Nullable StatedErrors errors;
  private final TopicWatch words;
  private final Map<String, Boolean> denialOfWord = new HashMap<>();

  private FixColumn(CsvTable table, int index, Scale scale, @Nullable String chosenUnit) {
    this.index = index;
    this.scale = scale;
    heading = table.header().cell(index);
    words = new TopicWatch(heading, List.of(Topic.NO_FIX, Topic.OTHER_SOURCE));
    errors = scale == Scale.ERROR ? StatedErrors.of(table, index, chosenUnit) : null;
  }

  int index() {
    return index;
  }

  String heading() {
    return heading;
  }

  /**
   * The table's columns of this sort. The user may name more, with commas between them, or choose
   * {@code usual} for no more, or {@code none} for none at all.
   *
   * @throws IllegalArgumentException with a question, if a column may or may not be one
   */
  static List<FixColumn> allIn(CsvTable table, ColumnChoices choices) {
    String choice = choices.heading("fix");
    if ("none".equals(choice)) {
      return List.of();
    }
    List<String> headings = table.header().cells();
    Set<String> chosen = chosenAmong(headings, choice);
    Optional<Scale> told =
        choices
            .suffix("fix", ColumnChoices.FIX_SCALE)
            .map(name -> Scale.valueOf(name.toUpperCase(Locale.ROOT)));
    String unit = choices.suffix("fix", ColumnChoices.LENGTH_UNIT).orElse(null);
    boolean receiver =
        headings.stream()
            .map(FixColumn::scaleOf)
            .anyMatch(scale -> scale == Scale.SATELLITES || scale == Scale.DILUTION);
    List<FixColumn> columns = new ArrayList<>();
    for (int i = 0; i < headings.size(); i++) {
      Scale scale = scaleOf(headings.get(i));
      if (choices.ignores(headings.get(i))) {
        continue;
      }
      if (chosen.contains(plain(headings.get(i)))) {
        if (unit != null && (scale == Scale.ERROR || chosen.size() == 1)) {
          columns.add(new FixColumn(table, i, Scale.ERROR, unit));
        } else if (told.isPresent()
            && scale != Scale.ERROR
            && numbers(table, i).anyMatch(value -> value > 1)) {
          columns.add(new FixColumn(table, i, told.get(), null));
        } else {
          columns.add(new FixColumn(table, i, settled(table, i, ofChosen(table, i, scale)), null));
        }
        continue;
      }
      if (scale == null
          && Topic.OTHER_SOURCE.isNamedBy(Words.of(headings.get(i)))
          && raises(Topic.OTHER_SOURCE, table, i)) {
        columns.add(new FixColumn(table, i, Scale.UNSURE, null));
      } else if (scale != null) {
        if (scale == Scale.UNSURE && choice == null) {
          askIfItMayTell(table, i, receiver);
        }
        // A logger that lacks a value leaves its whole column empty, its count at 0 or its error at
        // -1.
        Pattern lacking =
            Pattern.compile(
                switch (scale) {
                  case SATELLITES, LEVEL -> "0?";
                  case ERROR -> "(-1([.,]0*)?)?";
                  default -> "";
                });
        if (!table.column(i).allMatch(lacking.asMatchPredicate())) {
          columns.add(new FixColumn(table, i, settled(table, i, scale), null));
        }
      }
    }
    return columns;
  }

  /** Throws IllegalArgumentException with a question if the value is not understood. */
  boolean deniesFix(CsvTable.Row row) {
    String cell = row.cell(index);
    if (errors != null && errors.isLength(cell)) {
      return errors.deniesFix(cell);
    }
    if (NUMBER.matcher(cell).matches()) {
      return deniesFix(number(cell));
    }
    if (denialOfWord.size() > MAX_REMEMBERED) {
      denialOfWord.clear();
    }
    return denialOfWord.computeIfAbsent(cell, this::deniesFix);
  }

  /** Whether the row's fix is 2D. Receivers then write 0 or an old value for its height. */
  boolean deniesHeight(CsvTable.Row row) {
    String cell = row.cell(index);
    return NUMBER.matcher(cell).matches()
        ? (scale == Scale.TYPE && number(cell) < 3)
            || (scale == Scale.SATELLITES && number(cell) < 4)
        : plain(cell).contains("2d");
  }

  /** How far off the row says that it may be, or 0. */
  double errorM(CsvTable.Row row) {
    String cell = row.cell(index);
    return errors != null && errors.isLength(cell) ? errors.metres(cell) : 0;
  }

  private boolean deniesFix(String cell) {
    String word = plain(cell);
    boolean no = NO.matcher(word).matches();
    // Under a heading such as "gps_jammed", a plain "false" says that all is well.
    if (!(no && scale == Scale.FAULT)
        && (NO_FIX.matcher(word).matches() || !words.raisedBy(cell).isEmpty())) {
      return true;
    } else if (word.isEmpty()
        || scale == Scale.UNSURE
        || scale == Scale.LEVEL
        || (scale == Scale.ERROR && word.matches("na|nan|null|none|unknown"))) {
      return scale == Scale.FLAG;
    } else if (no || YES.matcher(word).matches()) {
      return scale == Scale.FAULT ? !no : no;
    }
    throw new IllegalArgumentException(
        "does '%s' in the column '%s' mean a fix? Write true or false, or add --ignore %s"
            .formatted(cell, heading, TableQuestions.quoted(heading)));
  }

  private boolean deniesFix(double value) {
    return switch (scale) {
      case FAULT -> value != 0;
      case FLAG, FLAG_OR_TYPE -> value <= 0;
      case TYPE -> value < 2;
      case QUALITY -> value <= 0 || isNoFixInGga(value);
      case SATELLITES -> value < 3;
      case LEVEL -> value == 0;
      case DILUTION -> value >= 99;
      case ERROR -> throw new AssertionError("every number is a length");
      case ROS -> value < 0;
      case UNSURE -> false;
    };
  }

  private static boolean isNoFixInGga(double value) {
    return value >= 6 && value <= 8;
  }

  private static Set<String> chosenAmong(List<String> headings, @Nullable String choice) {
    if (choice == null || choice.equals("usual")) {
      return Set.of();
    }
    Set<String> chosen =
        Stream.of(headings.contains(choice) ? new String[] {choice} : choice.split(",", -1))
            .map(FixColumn::plain)
            .collect(Collectors.toSet());
    if (!headings.stream().map(FixColumn::plain).toList().containsAll(chosen)) {
      throw new IllegalArgumentException(
          "which column holds the fix? Add --column fix=HEADING with one of: "
              + String.join(", ", headings));
    }
    return chosen;
  }

  /** A column of messages may say that the fix is lost, and much else that needs no question. */
  private static Scale ofChosen(CsvTable table, int column, @Nullable Scale usual) {
    if (usual != null && usual != Scale.UNSURE) {
      return usual;
    }
    if (numbers(table, column).findAny().isPresent() || !raises(Topic.NO_FIX, table, column)) {
      return Scale.FLAG_OR_TYPE;
    }
    if (table.column(column).distinct().anyMatch(cell -> Words.of(cell).have(FIX_IS_BACK))) {
      String heading = table.header().cell(column);
      throw new IllegalArgumentException(
          ("the column '%s' tells when the fix is lost, and when it is back. Do the rows between have none?"
                  + " If so, add a column 'valid' that is false for them. Then add --ignore %s")
              .formatted(heading, TableQuestions.quoted(heading)));
    }
    return Scale.UNSURE;
  }

  /** The scale that the column's numbers show, where its heading allows several. */
  private static Scale settled(CsvTable table, int column, Scale scale) {
    String heading = table.header().cell(column);
    if (scale == Scale.FAULT
        && numbers(table, column).anyMatch(value -> value != 0 && value != 1)) {
      // An error may also be a distance, and an estimate may be of anything.
      if (plain(heading).endsWith("error")) {
        return Scale.ERROR;
      }
      return plain(heading).matches("estimated|predicted") ? Scale.UNSURE : scale;
    }
    if (scale != Scale.FLAG_OR_TYPE || numbers(table, column).noneMatch(value -> value > 1)) {
      return scale;
    }
    // A type of 3 is the usual fix, while no civil receiver has GGA's quality 3.
    if (!heading.matches("GPS2?\\.Status")
        && numbers(table, column).noneMatch(value -> value == 3)
        && numbers(table, column).anyMatch(value -> value == 1 || isNoFixInGga(value))) {
      throw new IllegalArgumentException(
          ("in the column '%s', is 1 a fix and 6 an estimate, as in NMEA's GGA? Add --column %s if so."
                  + " If 1 is no fix and 6 is RTK, as in MAVLink, add --column %s")
              .formatted(
                  heading,
                  TableQuestions.quoted("fix=" + heading + ":quality"),
                  TableQuestions.quoted("fix=" + heading + ":type")));
    }
    return Scale.TYPE;
  }

  /** Under such a heading, 0 is no fix to ArduPilot, a fix to ROS, and "under way" to a ship. */
  private static void askIfItMayTell(CsvTable table, int column, boolean receiver) {
    String heading = table.header().cell(column);
    boolean low =
        numbers(table, column)
                .anyMatch(
                    value ->
                        value <= 1 || (isNoFixInGga(value) && plain(heading).equals("quality")))
            || table.column(column).anyMatch(cell -> NO.matcher(plain(cell)).matches());
    if (low && (receiver || table.column(column).distinct().limit(2).count() > 1)) {
      throw new IllegalArgumentException(
          "does the column '%1$s' say whether a row has a fix? Add --column fix=%1$s if 0 or false means none, or else --column fix=usual"
              .formatted(heading));
    }
  }

  private static boolean raises(Topic topic, CsvTable table, int column) {
    TopicWatch watch = new TopicWatch(table.header().cell(column), List.of(topic));
    return table.column(column).anyMatch(cell -> !watch.raisedBy(cell).isEmpty());
  }

  static Stream<Double> numbers(CsvTable table, int column) {
    return table.column(column).filter(NUMBER.asMatchPredicate()).map(FixColumn::number);
  }

  private static double number(String cell) {
    return Double.parseDouble(cell.replace(',', '.'));
  }

  private static @Nullable Scale scaleOf(String heading) {
    // Exports put the message's name first, as in GPS_RAW_INT.satellites_visible.
    String last = heading.replaceFirst(".*[.:/]", "");
    List<String> forms = List.of(plain(heading), plain(last));
    return Stream.of(Scale.values())
        // An accuracy in per cent is a detector's.
        .filter(scale -> scale != Scale.ERROR || !heading.contains("%"))
        .filter(
            scale ->
                forms.stream().anyMatch(form -> form.matches(scale.headings))
                    || (scale == Scale.ERROR && Lengths.withoutUnit(last).matches(scale.headings)))
        .findFirst()
        .orElse(null);
  }

  static String plain(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
