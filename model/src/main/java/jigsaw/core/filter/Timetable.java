package jigsaw.core.filter;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Period;
import org.jspecify.annotations.Nullable;

/** Looks times up in one set of hours. Thread-safe. */
final class Timetable {
  /** Longer spans are put together from stretches of this length, which are remembered. */
  private static final long STRETCH_MS = 86_400_000;

  private static final int MOST_STRETCHES = 2048;

  private record Asked(long timeMs, Period.Occurrence next) {}

  private final Hours hours;

  /** Calendars are slow, and nearly every question is about the present. */
  private volatile @Nullable Asked last;

  private final Map<Long, RangeSet> stretches = new ConcurrentHashMap<>();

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

  /**
   * The milliseconds of that span which lie in the hours. Beyond so many periods, all are taken to.
   */
  RangeSet within(long fromMs, long throughMs, int mostPeriods) {
    RangeSet times = new RangeSet();
    long lastMs = Math.min(throughMs, Event.MAX_TIME_MS);
    long atMs = Math.max(0, fromMs);
    for (int steps = 0;
        atMs <= lastMs && Math.max(steps, times.rangeCount()) < mostPeriods;
        steps++) {
      Period.Occurrence next = next(atMs);
      times.add(Math.max(atMs, next.fromMs()), Math.min(lastMs, next.toMs() - 1));
      atMs = next.toMs();
      if (atMs <= lastMs) {
        times.addAll(stretch(atMs / STRETCH_MS).within(atMs, lastMs));
        atMs += STRETCH_MS - atMs % STRETCH_MS;
      }
    }
    times.add(atMs, lastMs);
    return times;
  }

  private RangeSet stretch(long number) {
    if (stretches.size() > MOST_STRETCHES) {
      stretches.clear();
    }
    return stretches.computeIfAbsent(
        number,
        _ -> {
          RangeSet times = new RangeSet();
          for (long atMs = number * STRETCH_MS; atMs < (number + 1) * STRETCH_MS; ) {
            Period.Occurrence next = hours.next(atMs);
            times.add(next.fromMs(), next.toMs() - 1);
            atMs = next.toMs();
          }
          return times;
        });
  }
}
