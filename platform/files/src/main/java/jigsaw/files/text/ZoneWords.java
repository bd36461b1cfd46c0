package jigsaw.files.text;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Finds every time zone that a heading, a title or a cell speaks of, wherever in it that stands.
 */
public final class ZoneWords {
  /** How surely a text is about times. The less so, the more words have another meaning. */
  public enum Context {
    /** A line above the header, or a cell that may be about anything. */
    ANY,
    /** The heading of a time, or the cell of a zone. */
    TIME
  }

  /**
   * One zone's name, abbreviation or offset.
   *
   * @param readings the zones that it may mean. With none, it only says that the zone is not UTC
   * @param exact whether it has one reading, on which a reader may act. People write CET in summer
   *     too, so an abbreviation is never exact
   */
  public record Mention(List<ZoneId> readings, boolean exact) {
    public static final Mention NOT_UTC = new Mention(List.of(), false);

    public static Mention of(ZoneId zone) {
      return new Mention(List.of(zone), true);
    }

    static Mention ofHours(DoubleStream hours) {
      return new Mention(hours.mapToObj(ZoneWords::offset).toList(), false);
    }

    public Optional<ZoneId> zone() {
      return exact ? Optional.of(readings.getFirst()) : Optional.empty();
    }
  }

  /** Each abbreviation, with the hours ahead of UTC that it can stand for. */
  private static final String ABBREVIATIONS =
      """
      wet 0, west 1, bst 1 6, ist 1 2 5.5, cet 1, mez 1, met 1, cest 2, mesz 2, mest 2, eet 2, eest 3,
      msk 3, trt 3, wat 1, cat 2, sast 2, eat 3, gst 4, pkt 5, npt 5.75, ict 7, wib 7, wita 8, wit 9,
      sgt 8, myt 8, hkt 8, pht 8, jst 9, kst 9, awst 8, acst 9.5, acdt 10.5, aest 10, aedt 11,
      nzst 12, nzdt 13, hst -10, akst -9, akdt -8, pst -8 8, pdt -7, pt -8 -7, mst -7, mdt -6, mt -7 -6,
      cst -6 -5 8, cdt -5 -4, ct -6 -5, est -5, edt -4, et -5 -4, ast -4 3, adt -3, nst -3.5, ndt -2.5,
      brt -3, art -3, clt -4, clst -3, cot -5, pet -5
      """;

  private static final Map<String, Mention> ABBREVIATED = abbreviated();

  /** These are everyday words too, so a title must be about times, and have them in capitals. */
  private static final Pattern EVERYDAY =
      Pattern.compile("wet|west|ist|met|mest|wat|cat|eat|ict|gst|wit|est|art|cot|pet|..");

  private static final Map<String, String> NAMES = new HashMap<>();
  private static final Map<String, String> CITIES = new HashMap<>();

  static {
    for (String name : ZoneId.getAvailableZoneIds()) {
      String small = name.toLowerCase(Locale.ROOT);
      NAMES.put(small, name);
      if (small.matches(
          "(africa|america|asia|europe|australia|us)/(?!(west|north|south|act)$)\\w+")) {
        CITIES.merge(
            small.replaceAll(".*/|_", ""),
            name,
            (one, other) -> one.compareTo(other) > 0 ? one : other);
      }
    }
  }

  private static final String UTC = "(?:utc|gmt|zulu|uct)";
  private static final String HOURS = "(0?\\d|1[0-4])(?:[:h]?(00|30|45)|[.,](0|5|75)0?)?(?![\\d:])";

  private static final Pattern NAME =
      Pattern.compile(
          "(?i)(?:africa|america|antarctica|asia|atlantic|australia|brazil|canada|etc|europe|indian|pacific|us)/[\\w/+-]+");
  private static final Pattern DENIED =
      Pattern.compile("(?i)(?<![a-z])(?:no[nt]?|nicht|kein)[ _-]?(?:in[ _])?" + UTC);

  /** Windows labels a zone with its offset in winter. */
  private static final Pattern OF_WINDOWS =
      Pattern.compile("\\(" + "(?i:" + UTC + ")([-+])" + HOURS + "\\) (?=\\p{Lu})");

  private static final Pattern FROM_UTC =
      Pattern.compile("(?i)" + UTC + "[ _]?([-+\u2212]|plus|minus)[ _]?" + HOURS);

  /** Not the end of 08:00-12:00, and no part of a date, a telephone number or a name. */
  private static final Pattern BARE_OFFSET =
      Pattern.compile(
          "(?:(?<![\\p{L}\\d])|(?<=:\\d\\d:\\d\\d)|(?=\\+))([-+\u2212])(?=\\d\\d:?\\d\\d|[\\d.,]+ ?[h)\\]])"
              + HOURS
              + "(?![.,]\\d)");

  private static final Pattern PAIR =
      Pattern.compile("(?<!\\p{L})(\\p{Lu}{3,4})/(\\p{Lu}{3,4})(?!\\p{L})");
  private static final Pattern UNIVERSAL =
      Words.phrase(
          "(time |date |stamp )?(" + UTC + "|universal|greenwich mean)( time| date| stamp)*");
  private static final Pattern ABOUT_TIMES =
      Words.phrase("\\w*(time|zeit|zone)\\w*|tz|clocks?|\\d\\d?:\\d\\d");
  private static final Pattern LOCAL =
      Words.phrase("(time |date )?(locale?|lokal\\w*|lt|lcl)( time| date| stamp)*");
  private static final Pattern LOCAL_TIME =
      Words.phrase(
          "(local|(?<!(gmt|utc) )standard|daylight|summer|central) time|(lokal|orts|sommer) zeit|heure locale"
              + "|(times?|zone|stamps?) (is |are |in )*local");

  /** An abbreviation that is not listed. */
  private static final Pattern IN_BRACKETS =
      Pattern.compile("[(\\[](?!GMT|UCT|WET|TEXT|UNIT|LAST|INT)[A-Z]{2,3}T[)\\]]");

  private final List<Mention> found = new ArrayList<>();
  private String rest;

  private ZoneWords(String text) {
    rest = text;
  }

  /** The zone of a table's times must fit each of these. */
  public static List<Mention> in(String text, Context context) {
    ZoneWords search = new ZoneWords(text);
    search.take(NAME, name -> named(name.group()));
    search.take(DENIED, _ -> Optional.of(Mention.NOT_UTC));
    search.take(
        OF_WINDOWS,
        label -> Optional.of(Mention.ofHours(DoubleStream.of(hours(label), hours(label) + 1))));
    search.take(FROM_UTC, offset -> Optional.of(Mention.of(offset(hours(offset)))));
    search.take(BARE_OFFSET, offset -> Optional.of(Mention.of(offset(hours(offset)))));
    search.take(PAIR, ZoneWords::either);
    search.takeWords(context);
    return search.found;
  }

  /**
   * A number in a column of zones: hours, or else minutes, seconds or milliseconds. Those have
   * either sign, since JavaScript counts them westwards. Empty if it is no such count.
   */
  public static Optional<Mention> ofCount(double count) {
    if (count == 0) {
      return Optional.of(Mention.of(ZoneOffset.UTC));
    }
    return DoubleStream.of(1, 60, 3600, 3_600_000)
        .filter(perHour -> Math.abs(count / perHour) <= 14 && (4 * count / perHour) % 1 == 0)
        .mapToObj(
            perHour ->
                Mention.ofHours(
                    perHour == 1
                        ? DoubleStream.of(count)
                        : DoubleStream.of(count / perHour, -count / perHour)))
        .findFirst();
  }

  /** Takes what it understands out of the text, so that no part of that is read a second time. */
  private void take(Pattern form, Function<MatchResult, Optional<Mention>> meaning) {
    rest =
        form.matcher(rest)
            .replaceAll(
                match -> {
                  Optional<Mention> mention = meaning.apply(match);
                  mention.ifPresent(found::add);
                  return mention.isPresent() ? " " : "$0";
                });
  }

  private void takeWords(Context context) {
    Words words = Words.of(rest);
    if (words.have(UNIVERSAL)) {
      found.add(Mention.of(ZoneOffset.UTC));
    }
    if (words.have(LOCAL_TIME)
        || (context == Context.TIME && (words.have(LOCAL) || IN_BRACKETS.matcher(rest).find()))) {
      found.add(Mention.NOT_UTC);
    }
    boolean aboutTimes = words.have(ABOUT_TIMES);
    String before = "";
    for (String word : words.text().split(" ", -1)) {
      boolean inCapitals = rest.contains(word.toUpperCase(Locale.ROOT));
      if (ABBREVIATED.containsKey(word)
          && (!EVERYDAY.matcher(word).matches()
              || (inCapitals && aboutTimes)
              || (context == Context.TIME && (inCapitals || word.length() > 2)))) {
        found.add(ABBREVIATED.get(word));
      }
      for (String city : List.of(word, before + word)) {
        if (CITIES.containsKey(city) && (context == Context.TIME || namesTime(words, word))) {
          found.add(new Mention(List.of(ZoneId.of(CITIES.get(city))), false));
        }
      }
      before = word;
    }
  }

  /** As in "Berlin time" or "time zone: Berlin", and not in "Buses of Berlin". */
  private static boolean namesTime(Words title, String city) {
    return title.have(
        Words.phrase("%1$s (local )?time|(time zone|tz) (\\w+ )?%1$s".formatted(city)));
  }

  /** The longest start of the text that is a zone's name, as in {@code Europe/Berlin_local}. */
  private static Optional<Mention> named(String text) {
    String small = text.toLowerCase(Locale.ROOT);
    return Stream.iterate(Math.min(small.length(), 40), end -> end > 0, end -> end - 1)
        .map(end -> small.substring(0, end))
        .filter(NAMES::containsKey)
        .findFirst()
        .map(name -> Mention.of(ZoneId.of(NAMES.get(name))));
  }

  /** A zone's winter and summer, as in GMT/BST. */
  private static Optional<Mention> either(MatchResult pair) {
    List<Mention> halves =
        Stream.of(pair.group(1), pair.group(2))
            .flatMap(half -> in(half, Context.TIME).stream())
            .toList();
    List<ZoneId> readings =
        halves.stream().flatMap(half -> half.readings.stream()).distinct().toList();
    return halves.size() == 2
        ? Optional.of(new Mention(readings, readings.size() == 1))
        : Optional.empty();
  }

  /** Its groups are the sign, the hours, and the minutes or else a decimal fraction. */
  private static double hours(MatchResult offset) {
    double hours =
        Integer.parseInt(offset.group(2))
            + (offset.group(3) == null ? 0 : Integer.parseInt(offset.group(3)) / 60.0)
            + (offset.group(4) == null ? 0 : Double.parseDouble("0." + offset.group(4)));
    return offset.group(1).matches("(?i)\\+|plus") ? hours : -hours;
  }

  private static ZoneId offset(double hours) {
    return ZoneOffset.ofTotalSeconds((int) Math.round(hours * 3600));
  }

  private static Map<String, Mention> abbreviated() {
    Map<String, Mention> all = new HashMap<>();
    for (String entry : ABBREVIATIONS.strip().split(",\\s+", -1)) {
      List<String> parts = List.of(entry.split(" ", -1));
      all.put(
          parts.getFirst(),
          Mention.ofHours(parts.stream().skip(1).mapToDouble(Double::parseDouble)));
    }
    return all;
  }
}
