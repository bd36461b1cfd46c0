package jigsaw.core.spec;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.text.TimeZones;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a rule's or a place's hours.
 *
 * @param fromMs with {@code toMs}, the dates outside which it never holds
 * @param weekly when it holds between those dates, or null for all the time
 */
public record Period(long fromMs, long toMs, @Nullable Weekly weekly) {
  /**
   * Local times that recur. A {@code to} that is not later than {@code from} falls on the next day.
   *
   * @param days those on which it begins
   */
  public record Weekly(Set<DayOfWeek> days, LocalTime from, LocalTime to, ZoneId zone) {
    public Weekly {
      days = Collections.unmodifiableSet(new TreeSet<>(days));
    }

    /** A local time that the clocks skip moves forward, and a repeated one makes it longer. */
    private long startMs(LocalDate day) {
      return TimeZones.momentsOrLaterMs(day.atTime(from), zone).getFirst();
    }

    private long endMs(LocalDate day) {
      LocalDate last = to.isAfter(from) ? day : day.plusDays(1);
      return TimeZones.momentsOrLaterMs(last.atTime(to), zone).getLast();
    }
  }

  /** The times {@code [fromMs, toMs)}. */
  public record Occurrence(long fromMs, long toMs) {
    static final Occurrence NEVER = new Occurrence(Mission.NO_END, Mission.NO_END);
  }

  /** The first that ends after that time. With none, it begins at {@link Mission#NO_END}. */
  public Occurrence next(long timeMs) {
    long sinceMs = Math.max(timeMs, fromMs);
    if (sinceMs >= toMs) {
      return Occurrence.NEVER;
    }
    if (weekly == null) {
      return new Occurrence(fromMs, toMs);
    }
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(sinceMs), ZoneOffset.UTC).minusDays(2);
    for (; ; day = day.plusDays(1)) {
      if (weekly.days.contains(day.getDayOfWeek())) {
        long startMs = Math.max(fromMs, weekly.startMs(day));
        long endMs = Math.min(toMs, weekly.endMs(day));
        if (startMs >= toMs) {
          return Occurrence.NEVER;
        }
        if (endMs > Math.max(sinceMs, startMs)) {
          return new Occurrence(startMs, endMs);
        }
      }
    }
  }

  String inWords() {
    StringJoiner words = new StringJoiner(" ");
    if (weekly != null) {
      words.add(
          weekly.days.size() == 7
              ? "daily"
              : weekly.days.stream().map(Period::nameOf).collect(Collectors.joining(",")));
      words.add(weekly.from + " to " + weekly.to).add(weekly.zone.getId());
    }
    if (fromMs > 0) {
      words.add("from " + Instant.ofEpochMilli(fromMs));
    }
    if (toMs < Mission.NO_END) {
      words.add("until " + Instant.ofEpochMilli(toMs));
    }
    return words.setEmptyValue("always").toString();
  }

  /** Such as {@code sat}. */
  public static String nameOf(DayOfWeek day) {
    return day.name().substring(0, 3).toLowerCase(Locale.ROOT);
  }

  void write(ByteWriter out) {
    out.varint(fromMs).varint(toMs).bool(weekly != null);
    if (weekly != null) {
      out.list(weekly.days, (day, to) -> to.choice(day))
          .varint(weekly.from.toNanoOfDay())
          .varint(weekly.to.toNanoOfDay())
          .text(weekly.zone.getId());
    }
  }

  static Period read(ByteReader in) {
    return new Period(in.varint(), in.varint(), in.bool() ? readWeekly(in) : null);
  }

  private static Weekly readWeekly(ByteReader in) {
    Set<DayOfWeek> days = Set.copyOf(in.list(from -> from.choice(DayOfWeek.values())));
    if (days.isEmpty()) {
      throw new MalformedException("a weekly period has no days");
    }
    try {
      return new Weekly(
          days,
          LocalTime.ofNanoOfDay(in.varint()),
          LocalTime.ofNanoOfDay(in.varint()),
          ZoneId.of(in.text()));
    } catch (DateTimeException e) {
      throw new MalformedException("a weekly period: " + e.getMessage());
    }
  }
}
