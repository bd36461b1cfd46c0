package jigsaw.agent;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.Unicode;

/**
 * A sensor's own record of all that it collected in some spans, such as the pictures on a camera's
 * card. Its times are the cluster's.
 *
 * @param collects in time order
 */
public record SensorRecord(List<Event> collects, List<RecoveredSpan> spans) {
  /** A record may give only whole seconds, of which the middle is taken. */
  private static final long ROUNDING_MS = 500;

  /** The fixes that bound a collect's place are looked for this far around the spans. */
  private static final long MARGIN_MS = 3_600_000;

  public SensorRecord {
    if (spans.isEmpty()) {
      throw new IllegalArgumentException("it is complete for no time at all");
    }
  }

  /** Whether {@link #missingFrom} should be given that event of the log. */
  boolean needs(Event event) {
    long timeMs = LateRecord.unwrapped(event).timeMs();
    return fromMs() - MARGIN_MS <= timeMs && timeMs <= untilMs() + MARGIN_MS;
  }

  /** How far apart two accounts of one collect may date it. */
  public static long slackMs(Mission mission) {
    return ROUNDING_MS + Math.max(RobotClock.SLACK_MS, mission.tolerance().clockMs());
  }

  private long fromMs() {
    return Math.min(spans.getFirst().fromMs(), firstCollectMs());
  }

  long firstCollectMs() {
    return collects.isEmpty() ? Long.MAX_VALUE : collects.getFirst().timeMs();
  }

  long untilMs() {
    return Math.max(
        spans.getLast().untilMs(), collects.isEmpty() ? 0 : collects.getLast().timeMs());
  }

  /**
   * The collects that the log lacks. Each that it has stands for one at most. Time and kind tell
   * which, since a robot is in one place at a time.
   *
   * @throws IllegalArgumentException if the log shows that the robot was not where one was made, or
   *     has one that the record lacks
   */
  List<Event> missingFrom(Collection<Event> log, RosterHistory rows, Mission mission) {
    NavigableMap<Long, Event> fixes = new TreeMap<>();
    NavigableSet<Event> logged =
        new TreeSet<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::seq));
    for (Event event : log) {
      if (event.hasFix()) {
        fixes.put(event.timeMs(), event);
      }
      if (LateRecord.unwrapped(event).type() == EventType.COLLECT) {
        logged.add(LateRecord.unwrapped(event));
      }
    }
    long slackMs = slackMs(mission);
    List<Event> missing = new ArrayList<>();
    for (Event collect : collects) {
      long timeMs = collect.timeMs();
      double speedMps = rows.loosestDuring(timeMs - MARGIN_MS, timeMs + MARGIN_MS).maxSpeedMps();
      for (Map.Entry<Long, Event> fix :
          Arrays.asList(fixes.floorEntry(timeMs), fixes.ceilingEntry(timeMs))) {
        if (fix != null
            && collect.hasFix()
            && metres(fix.getValue(), collect)
                > mission.positionErrorM()
                    + speedMps * (double) (Math.abs(fix.getKey() - timeMs) + slackMs) / 1000) {
          throw new IllegalArgumentException(
              "it has a collect at %s, %s m from the robot's fix of %s. Its clock or time zone is wrong, or it is another robot's"
                  .formatted(
                      Instant.ofEpochMilli(timeMs),
                      Math.round(metres(fix.getValue(), collect)),
                      Instant.ofEpochMilli(fix.getKey())));
        }
      }
      logged
          .subSet(collect.stamped(0, timeMs - slackMs), collect.stamped(0, timeMs + slackMs + 1))
          .stream()
          .filter(other -> Unicode.same(other.label(), collect.label()))
          .findFirst()
          .ifPresentOrElse(logged::remove, () -> missing.add(collect));
    }
    logged.forEach(unmatched -> requireOutside(unmatched, slackMs));
    return missing;
  }

  /** A record that lacks a collect of its own time is not whole, or is by another clock. */
  private void requireOutside(Event logged, long slackMs) {
    for (RecoveredSpan span : spans) {
      if (span.concerns().collectionOf(logged.label())
          && span.fromMs() + slackMs <= logged.timeMs()
          && logged.timeMs() <= span.untilMs() - slackMs) {
        throw new IllegalArgumentException(
            "it lacks the collect that the log has at %s. Correct its times, add the other sensors' files, or leave that time out with --from and --until"
                .formatted(Instant.ofEpochMilli(logged.timeMs())));
      }
    }
  }

  private static double metres(Event one, Event other) {
    return Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
  }
}
