package jigsaw.core.filter;

import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Period;
import org.jspecify.annotations.Nullable;

/** Looks times up in one set of hours. Thread-safe. */
final class Timetable {
  /** A span with more occurrences is only ever asked about for a doubt, which may be too long. */
  private static final int MOST_OCCURRENCES = 1024;

  private record Asked(long timeMs, Period.Occurrence next) {}

  private final Hours hours;

  /** Calendars are slow, and nearly every question is about the present. */
  private volatile @Nullable Asked last;

  Timetable(Hours hours) {
    this.hours = hours;
  }

  Period.Occurrence next(long timeMs) {
    Asked known = last;
    if (known == null || timeMs < known.timeMs || timeMs >= known.next.toMs()) {
      known = new Asked(timeMs, hours.next(timeMs));
      last = known;
    }
    return known.next;
  }

  /** The milliseconds of that span which lie in the hours. Beyond some years, all are taken to. */
  RangeSet within(long fromMs, long throughMs) {
    RangeSet times = new RangeSet();
    long lastMs = Math.min(throughMs, Event.MAX_TIME_MS);
    long atMs = Math.max(0, fromMs);
    for (int taken = 0; atMs <= lastMs && taken < MOST_OCCURRENCES; taken++) {
      Period.Occurrence next = next(atMs);
      times.add(Math.max(atMs, next.fromMs()), Math.min(lastMs, next.toMs() - 1));
      atMs = next.toMs();
    }
    times.add(atMs, lastMs);
    return times;
  }
}
