package jigsaw.core.text;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * Local times by the time-zone data that comes with this release. A Java runtime's own is as old as
 * that runtime, and so differs between nodes and robots.
 */
public final class TimeZones {
  private static final long DAY_MS = 86_400_000;
  private static final Set<String> NAMED = Set.copyOf(DateTimeZone.getAvailableIDs());

  private TimeZones() {}

  /** When the zone's clocks show that time, in order: never if they skip it, or even twice. */
  public static List<Long> momentsMs(LocalDateTime local, ZoneId zone) {
    long shownMs = shownMs(local);
    return Stream.of(shownMs - DAY_MS, shownMs + DAY_MS)
        .map(nearMs -> shownMs - offsetMs(zone, nearMs))
        .filter(timeMs -> timeMs + offsetMs(zone, timeMs) == shownMs)
        .distinct()
        .toList();
  }

  /** The same, but a time that is skipped moves forward by the length of the gap. */
  public static List<Long> momentsOrLaterMs(LocalDateTime local, ZoneId zone) {
    List<Long> moments = momentsMs(local, zone);
    return moments.isEmpty()
        ? List.of(shownMs(local) - offsetMs(zone, shownMs(local) - DAY_MS))
        : moments;
  }

  private static long shownMs(LocalDateTime local) {
    return local.toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  private static long offsetMs(ZoneId zone, long timeMs) {
    // The database lacks only plain offsets, and Java's own SystemV names, whose rules are fixed.
    return !NAMED.contains(zone.getId())
        ? 1000L * zone.getRules().getOffset(Instant.ofEpochMilli(timeMs)).getTotalSeconds()
        : DateTimeZone.forID(zone.getId()).getOffset(timeMs);
  }
}
