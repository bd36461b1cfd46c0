package jigsaw.files.places;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.files.text.Json;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Hours as a rule, a feature's {@code during} property and a geozone state them. Reading throws
 * IllegalArgumentException, with the cause.
 */
public final class HoursJson {
  private static final String EXAMPLE =
      "[{days: [sat], from: \"20:00\", to: \"23:00\", zone: Europe/London}]";
  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d\\d?:\\d\\d(:[\\d.]+)?");

  /** The year 2099, from which an end is a way to write "never". */
  private static final long FAR_OFF_MS = 4_070_908_800_000L;

  private HoursJson() {}

  public static Hours read(JsonNode json) {
    if (json.stringValue("").equalsIgnoreCase("always")) {
      return Hours.ALWAYS;
    }
    List<JsonNode> entries = itemsOf(json);
    if (entries.isEmpty() || !entries.stream().allMatch(JsonNode::isObject)) {
      throw new IllegalArgumentException("expected 'always', or a list such as " + EXAMPLE);
    }
    return new Hours(entries.stream().map(HoursJson::period).toList());
  }

  private static Period period(JsonNode entry) {
    new Leftovers(entry.propertyNames())
        .allowOnly(List.of("days", "from", "to", "zone", "starts", "ends"));
    String from = required(entry, "from");
    String to = required(entry, "to");
    if (!TIME_OF_DAY.matcher(from).matches()) {
      if (Stream.of("days", "zone", "starts", "ends").anyMatch(entry::has)) {
        throw new IllegalArgumentException(
            "with 'days', 'zone', 'starts' or 'ends', 'from' is a time of day such as \"20:00\"");
      }
      return dated(Times.parseRecent(from), endOf(to), null);
    }
    Set<DayOfWeek> days =
        entry.has("days") ? days(entry.get("days")) : EnumSet.allOf(DayOfWeek.class);
    int daysLater = from.startsWith("24:") ? 1 : 0;
    return dated(
        entry.hasNonNull("starts") ? Times.parseRecent(required(entry, "starts")) : 0,
        entry.hasNonNull("ends") ? endOf(required(entry, "ends")) : Mission.NO_END,
        new Period.Weekly(
            days.stream().map(day -> day.plus(daysLater)).collect(Collectors.toSet()),
            timeOfDay(from),
            timeOfDay(to),
            zone(required(entry, "zone"))));
  }

  public static JsonNode write(Hours hours) {
    ArrayNode entries = Json.MAPPER.createArrayNode();
    for (Period period : hours.periods()) {
      ObjectNode entry = entries.addObject();
      Period.Weekly weekly = period.weekly();
      if (weekly != null) {
        weekly.days().stream().map(Period::nameOf).forEach(entry.putArray("days")::add);
        entry.put("from", weekly.from().toString()).put("to", weekly.to().toString());
        entry.put("zone", weekly.zone().getId());
      }
      if (weekly == null || period.fromMs() > 0) {
        entry.put(weekly == null ? "from" : "starts", Times.format(period.fromMs()));
      }
      if (weekly == null || period.toMs() < Mission.NO_END) {
        entry.put(
            weekly == null ? "to" : "ends",
            Times.format(Math.min(period.toMs(), Event.MAX_TIME_MS)));
      }
    }
    return entries.isEmpty() ? entries.stringNode("always") : entries;
  }

  /** Reads ED-318's {@code limitedApplicability}, or ED-269's {@code applicability}. */
  static Hours readApplicability(JsonNode json, List<String> ignored) {
    List<Period> periods = new ArrayList<>();
    for (JsonNode entry : itemsOf(json)) {
      StatedBounds.allowOnly(
          entry,
          ignored,
          List.of("permanent", "startDateTime", "endDateTime", "schedule", "dailyPeriod"));
      long fromMs =
          isGiven(entry, "startDateTime") ? Times.parseRecent(required(entry, "startDateTime")) : 0;
      long toMs =
          isGiven(entry, "endDateTime") ? endOf(required(entry, "endDateTime")) : Mission.NO_END;
      List<JsonNode> schedule =
          Stream.of("schedule", "dailyPeriod")
              .flatMap(key -> itemsOf(entry.path(key)).stream())
              .filter(
                  daily ->
                      !daily.isObject() || daily.valueStream().anyMatch(StatedBounds::isStated))
              .toList();
      if (entry.path("permanent").asString("").matches("(?i)yes|true")) {
        if (toMs < FAR_OFF_MS
            || !schedule.stream().allMatch(daily -> isAllWeek(weekly(daily, ignored)))) {
          throw new IllegalArgumentException("it is 'permanent', and yet has an end or a schedule");
        }
        if (fromMs == 0) {
          return Hours.ALWAYS;
        }
        periods.add(dated(fromMs, Mission.NO_END, null));
        continue;
      }
      if (schedule.isEmpty() && fromMs == 0 && toMs == Mission.NO_END) {
        throw new IllegalArgumentException("it is not permanent, and gives no dates or schedule");
      }
      if (schedule.isEmpty()) {
        periods.add(dated(fromMs, toMs, null));
      }
      schedule.forEach(daily -> periods.add(dated(fromMs, toMs, weekly(daily, ignored))));
    }
    return new Hours(List.copyOf(periods));
  }

  private static boolean isAllWeek(Period.Weekly weekly) {
    return weekly.days().size() == DayOfWeek.values().length
        && (weekly.to().equals(weekly.from())
            || Duration.between(weekly.from(), weekly.to()).plusMinutes(1).toDays() == 1);
  }

  private static Period.Weekly weekly(JsonNode daily, List<String> ignored) {
    StatedBounds.allowOnly(
        daily, ignored, List.of("day", "startTime", "endTime", "startEvent", "endEvent"));
    if (isGiven(daily, "startEvent") || isGiven(daily, "endEvent")) {
      throw new IllegalArgumentException(
          "its schedule goes by daylight, whose times only its authority's tables give");
    }
    try {
      OffsetTime from = OffsetTime.parse(required(daily, "startTime"));
      OffsetTime to = OffsetTime.parse(required(daily, "endTime").replaceFirst("^24:00", "00:00"));
      return new Period.Weekly(
          days(daily.path("day")),
          from.toLocalTime(),
          to.withOffsetSameInstant(from.getOffset()).toLocalTime(),
          from.getOffset());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "its schedule needs times with a zone, such as 16:00:00Z", e);
    }
  }

  private static Period dated(long fromMs, long toMs, Period.@Nullable Weekly weekly) {
    if (toMs <= fromMs) {
      throw new IllegalArgumentException("a period must end after it starts");
    }
    return new Period(fromMs, toMs, weekly);
  }

  /** The last time that can be written stands for none. */
  private static long endOf(String text) {
    long timeMs = Times.parseRecent(text);
    return timeMs == Event.MAX_TIME_MS ? Mission.NO_END : timeMs;
  }

  private static Set<DayOfWeek> days(JsonNode json) {
    Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
    for (JsonNode item : itemsOf(json)) {
      String word = item.asString("");
      List<DayOfWeek> meant =
          Stream.of(DayOfWeek.values())
              .filter(
                  day ->
                      Stream.of("any", day.name(), Period.nameOf(day))
                          .anyMatch(word::equalsIgnoreCase))
              .toList();
      if (meant.isEmpty()) {
        throw new IllegalArgumentException(
            Spelling.unknown(
                "day", word, Stream.of(DayOfWeek.values()).map(Period::nameOf).toList()));
      }
      days.addAll(meant);
    }
    if (days.isEmpty()) {
      throw new IllegalArgumentException("a period names no day");
    }
    return days;
  }

  private static LocalTime timeOfDay(String text) {
    try {
      return text.matches("24:00(:00)?")
          ? LocalTime.MIDNIGHT
          : LocalTime.parse(text.replaceFirst("^\\d:", "0$0"));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a time of day such as \"20:00\"", e);
    }
  }

  private static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          Spelling.unknown("time zone", name, new TreeSet<>(ZoneId.getAvailableZoneIds())), e);
    }
  }

  /** One item may stand without its list. */
  private static List<JsonNode> itemsOf(JsonNode json) {
    return json.isArray()
        ? json.valueStream().toList()
        : StatedBounds.isStated(json) ? List.of(json) : List.of();
  }

  private static boolean isGiven(JsonNode entry, String key) {
    return StatedBounds.isStated(entry.path(key));
  }

  private static String required(JsonNode entry, String key) {
    if (!isGiven(entry, key)) {
      throw new IllegalArgumentException("'" + key + "' is missing");
    }
    return entry.get(key).asString("").strip();
  }
}
