package jigsaw.files.text;

import static jigsaw.files.text.Clue.anywhere;
import static jigsaw.files.text.Clue.inOwnHeading;
import static jigsaw.files.text.Clue.notUnder;
import static jigsaw.files.text.Clue.outsideProse;
import static jigsaw.files.text.Clue.under;
import static jigsaw.files.text.Clue.underAnyBut;

import java.util.List;

/**
 * What a file can say that changes the meaning of its numbers, and the words that show it.
 *
 * <p>Readers of tracks and of places keep one rule. Whatever they have not obeyed, they hold
 * against the topics that matter to it: every heading, title, column and property. What raises a
 * topic is refused by name, with the option that settles it. Only the rest is left out. So a word
 * that is added here is heeded in every part of both kinds of file.
 *
 * <p>The words are written as {@link Words#phrase} takes them. Time zones have too many names for
 * that, and have {@link ZoneWords}.
 */
public enum Topic {
  DATUM(
      "are its degrees in another datum than WGS 84?",
      underAnyBut(
          "(?<!(vertical|height|altitude|alt|elevation) )(datum|srs|srid|epsg|wkid|projection)"
              + "|(coord\\w*|spatial|geodetic) (type|sys\\w*|ref\\w*|frame)|reference (sys\\w*|frame)",
          Shared.WGS_84 + "|" + Shared.GERMAN_DATUM),
      // A ship's or an aircraft's course is "crs" too.
      underAnyBut("(?<!vertical )crs", Shared.WGS_84 + "|^\\d{1,3}\\b( \\d+)?$"),
      anywhere(
          "gcj 0?2|bd 09\\w*|osgb|nad (19)?(27|83)|ed (19)?50|ch 1903|agd (66|84)|sad 69"
              + "|etrs 89|pulkovo|tokyo datum|epsg (?!4326|4979|:)\\d{4,5}"),
      inOwnHeading("tokyo|baidu|amap|gaode|bessel")),

  ANGLE_UNIT(
      "are its coordinates not in decimal degrees?",
      underAnyBut(
          "(coord\\w*|lat\\w*|lon\\w*) (units?|format)",
          "deg\\w*|dec\\w*|dd|rad\\w*|" + Shared.WGS_84),
      anywhere(
          "d?dd mm (mm+|ss\\w*)|deg\\w* (and |decimal )*min(ute)?s|semicircles?|arc (sec|min)\\w*"),
      inOwnHeading(
          "d?dd mm|dms|dmm|ddm|min(ute)?s?|sec(ond)?s?|gon|mas|(micro|milli) deg\\w*|e [5-7]")),

  RADIANS(
      "are its coordinates in radians?",
      under("(coord\\w*|lat\\w*|lon\\w*|pos\\w*|angle) (units?|format)", "rad(ians?)?"),
      outsideProse(
          "(coord\\w*|positions?|lat(itudes?)?|lon(gitudes?)?) (is |are |in )*rad(ians?)?"),
      inOwnHeading("rad(ians?)?")),

  /** It matters only beside whole degrees. Elsewhere, {@code lat_min} is a least latitude. */
  PART_OF_DEGREE(
      "does it hold the minutes or seconds of the whole degrees?",
      under(
          "(lat\\w* |lon\\w* |lng )?(min(ute)?s?|sec(ond)?s?|frac\\w*)|(lat\\w*|lon\\w*|lng)\\b (m|s|dec\\w*)",
          "\\d*[1-9]\\d*")),

  WEST("do its longitudes count westwards?", side("lon|long|lng|longitudes?", "w|west", "e|east")),

  SOUTH("do its latitudes count southwards?", side("lat|latitudes?", "s|south", "n|north")),

  AXIS_ORDER(
      "do its positions begin with the latitude?",
      underAnyBut("(axis|axes|coord\\w*) order|^axes$", "^(lon\\w*|lng\\w*|xy?|east\\w*)")),

  /** It matters only where times are numbers. */
  EPOCH(
      "from when do its times count?",
      underAnyBut("time (epoch|origin)|^epoch (start|type|base)$", "unix|posix|utc|1970|^0$"),
      under("epoch|time (base|ref\\w*|sys\\w*|format|type)", "^(gps|gnss|boot|uptime|ntp)$"),
      outsideProse(
          "(gps|gnss) (time|epoch|sec(ond)?s|week)|j 2000"
              + "|(sec(ond)?s|[mun]s|\\w+seconds|time) (since|after) (?!1970|(the )?(unix|posix|epoch)|.{0,14}1970)\\w+"),
      inOwnHeading(
          "gps|gnss|boot\\w*|\\w*boot|up time|elapsed|monotonic|ntp|cocoa|1980|2000|2001")),

  /** These run 18 s and 37 s ahead of UTC. */
  TIME_SCALE(
      "are its times in GPS or atomic time, and not in UTC?",
      under("time (scale|sys\\w*|standard)", "^(gps|tai)$"),
      outsideProse("gps t"),
      inOwnHeading("tai")),

  DAY_FIRST("do its dates begin with the day?", anywhere("(dd?|tt|jj) mm? (yy|jj|aa)\\w*")),

  MONTH_FIRST("do its dates begin with the month?", anywhere("mm? dd? yy\\w*")),

  DAY_BEFORE_MONTH("do its dates go year, day, month?", anywhere("yy(yy)? dd mm")),

  UNIT(
      "are its heights or radii in another unit than metres?",
      under("units?|uom", Lengths::namesOtherUnit)),

  /** Events give heights above the ground and above the sea, and no others. */
  OTHER_ZERO(
      "are its heights measured from neither the ground nor the sea?",
      underAnyBut(Shared.HEIGHT_ZERO, Shared.GROUND + "|" + Shared.SEA + "|gps|gnss|baro\\w*"),
      outsideProse(
          "ellipsoid(al)? (height|alt)\\w*|hae"
              + "|(above|over|relative to) (the |wgs 84 )*(ellipsoid|take off|home|launch)"),
      inOwnHeading("rel|relative|ellipsoid\\w*|wgs 84|take off|home|launch|ato|pressure")),

  ABOVE_GROUND("are its heights above the ground?", zero(Shared.GROUND)),

  ABOVE_SEA("are its heights above the sea?", zero(Shared.SEA)),

  NO_FIX(
      "does it say that a position is no fix?",
      under("gps|gnss|fix", "^(false|no|off|none|bad|lost|invalid)$"),
      // Beside a weight, these are pounds. Elsewhere they are a place by the phone network.
      notUnder("units?|uom|weight|mass", "^lbs$"),
      anywhere(
          "no (fix|gps|gnss|[23] d fix)|dead reckon\\w*|基站\\w*"
              + "|(gps|gnss|fix) (signal )?(is )?(lost|jam\\w*|spoof\\w*|off|err\\w*$|fail\\w*|denied)"
              + "|(positions?|locations?) (is |are )?(estimated|interpolated|predicted)")),

  OTHER_SOURCE(
      "do its positions come from something else than a satellite receiver?",
      // This may as well be the vehicle's type, such as "IP67 rover".
      under("^type$", "^(" + Shared.NO_RECEIVER + ")$"),
      under(
          "^(data )?(source|src|provider|method)$|type of (pos|loc|fix)\\w*"
              + "|(pos\\w*|loc\\w*|fix|gps|gnss|nav) (source|src|provider|method|type|tech\\w*)",
          "^(" + Shared.NO_RECEIVER + ")")),

  FLOOR(
      "is it the lowest height at which the place applies?",
      underAnyBut(
          bound("floor|lower|untergrenze|plancher", "low(er|est)?|min(imum)?|bottom|base|from"),
          "^(0( 0+)?( m| ft| agl)*|minus \\d+( \\d+)?|gnd|sfc|surface|ground)$")),

  CEILING(
      "is it the greatest height at which the place applies?",
      underAnyBut(
          bound(
              "heights|ceiling|upper|obergrenze|plafond",
              "upper|high(est)?|max(imum)?|top|to|(?<!(lower|min) )limit|restriction"),
          "^(99999|\\d{6,})( \\d+)?$|^unl\\w*$")),

  /** It matters only to an area that states no heights. A point's may be that of its ground. */
  SOME_HEIGHT(
      "is it a height at which the place begins or ends?",
      under("^(alt|altitude|agl|a?msl)( m| ft| agl| a?msl)*$", "\\d*[1-9]\\d*"),
      notUnder(
          "^(ele|elev|elevation|ground|terrain|height)",
          "^.{0,20}\\b(fl \\d{2,3}|\\d+ (m|ft|feet) (agl|a?msl|gnd|sfc))\\b.{0,20}$")),

  HOURS(
      "does it say when the place applies?",
      underAnyBut(
          "^(during|schedule|time table|times|(week )?days|(start|end|begin)s?|until|validity)$"
              + "|hours$|hours of \\w+|curfew|expir(es|y|ation)( at| on| date| time)?|not (before|after)"
              + "|(active|activation|opening|operating|effective|validity) (hours|times?|days|dates?|period)"
              + "|(valid|validity|active|effective|in force|date|time) (from|to|until|till|start|end|begin)"
              + "|(start|end|begin|from|to)s? (date|time|date time|at|on)( utc)?$",
          "^(24 7|h 24|always|permanent)$")),

  /** It matters only to a place that states no hours. */
  SOME_HOURS(
      "does it say when the place applies?",
      anywhere("^.{0,24}(?<!\\bt )\\b\\d\\d?:\\d\\d (to )?\\d\\d?:\\d\\d.{0,12}$")),

  OUT_OF_FORCE(
      "does it put the place out of force?",
      underAnyBut(
          "^(status|(is )?(active|enabled|valid|in force))$",
          "^(true|yes|y|1|ok|active|enabled|valid|in force|current|permanent|published|approved)$"),
      underAnyBut("^(is )?(" + Shared.ENDED + ")$", "^(false|no|n|0)$"),
      anywhere("^(is )?(" + Shared.ENDED + "|(not|no longer) (active|valid|in force))$"));

  /** The words that several topics have. */
  private static final class Shared {
    static final String WGS_84 = "(?<!not |from )wgs (19)?84|crs 84 h?|4326|4979|^(84|gps)$";

    /** In German, Dutch and Swedish a "Datum" is a date, perhaps after its weekday or "from". */
    static final String GERMAN_DATUM =
        "^((mo|di|mi|do|fr|sa|so)|\\p{L}+[dt]ag|mittwoch|vo[nm]|ab|van|från)? "
            + "(\\d{1,4}\\b \\d\\d?\\b \\d{1,4}|\\d\\d?\\b \\p{L}{3,}|\\d{8,})"
            + "|^(und )?(zeit|uhrzeit|tijd|tid)";

    static final String NO_RECEIVER =
        "network|lbs|wi fi|wlan|cell\\w*|gsm|ip|manual|simulated|estimated|interpolated|predicted"
            + "|extrapolated|cached|last known|dr";

    static final String HEIGHT_ZERO =
        "(vertical|alt|altitude|height) (datum|ref\\w*|type|mode|frame|crs)";
    static final String GROUND = "agl|ground|terrain|gnd|sfc";
    static final String SEA = "a?msl|asl|sea( level)?|egm|geoid|navd|orthometric|absolute";
    static final String ENDED =
        "in active|disabled|deactivated|deleted|revoked|expired|cancell?ed|withdrawn|suspended"
            + "|archived|draft|obsolete|superseded|repealed|lapsed";
  }

  private final String question;

  @SuppressWarnings("ImmutableEnumChecker") // The list and its clues never change.
  private final List<Clue> clues;

  Topic(String question, Clue... clues) {
    this.question = question;
    this.clues = List.of(clues);
  }

  /** What the user is asked about the file, in small letters and with its question mark. */
  public String question() {
    return question;
  }

  /** Whether some values under that key or heading raise it, that would not under another. */
  public boolean isNamedBy(Words name) {
    return clues.stream().anyMatch(clue -> clue.isNamedBy(name));
  }

  /** {@link TopicWatch} holds properties and cells against these. */
  List<Clue> clues() {
    return clues;
  }

  /** For a line above a table's header. */
  public boolean isRaisedByTitle(String line) {
    Words words = Words.of(line);
    return clues.stream().anyMatch(clue -> clue.isInTitle(words));
  }

  /** For the heading or the unit of the very column to which the topic matters. */
  public boolean isRaisedByOwnHeading(String heading) {
    Words words = Words.of(heading);
    return clues.stream().anyMatch(clue -> clue.isInOwnHeading(words));
  }

  /** "West negative" and "E/W" only describe the usual signs, and "1.5 degrees west" is a place. */
  private static Clue[] side(String coordinate, String negative, String positive) {
    String unlessUsual = "(%s)(?! (is |or )?(%s|neg\\w*|minus)\\b)".formatted(negative, positive);
    return new Clue[] {
      outsideProse(
          "(%s|(?<!\\d )deg(rees?)?|positive)\\b (is |are |in |to |the )*%s|\\b(%s) (is )?(positive|plus$)"
              .formatted(coordinate, unlessUsual, negative)),
      inOwnHeading("(?<!\\b(%s|neg|negative|minus) (is |or )?)%s".formatted(positive, unlessUsual))
    };
  }

  private static Clue[] zero(String words) {
    return new Clue[] {
      under(Shared.HEIGHT_ZERO, words),
      outsideProse(
          "(alt|altitudes?|heights?) (is |are |in |m |ft |feet |met\\w* |above |mean |the )*("
              + words
              + ")"),
      inOwnHeading(words)
    };
  }

  /**
   * The names of a floor or a ceiling, but not of its unit or its zero.
   *
   * @param alone words that need no word for a height beside them
   */
  private static String bound(String alone, String beside) {
    String height = "(alt|altitude|height|agl|a?msl|fl|flight level|z)";
    String filler =
        "( (limit|lim|val|value|level|bound|flight|vertical|m|ft|feet|met(er|re)s|agl|a?msl))*";
    return "(%1$s)%4$s$|((%2$s)%4$s %3$s|%3$s%4$s (%2$s))%4$s$"
        .formatted(alone, beside, height, filler);
  }
}
