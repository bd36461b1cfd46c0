package jigsaw.agent;

import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.mission.RulebookCompiler.Own;
import jigsaw.agent.repair.Alignment;
import jigsaw.agent.spool.KeptStamps;
import jigsaw.agent.spool.Shelf;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.text.Unicode;

/**
 * A sensor's own record of all that it collected in some spans, such as the pictures on a camera's
 * card. Its times are the cluster's.
 *
 * @param collects in time order
 * @param trueTimes its user has checked its clock
 */
public record SensorRecord(List<Event> collects, List<RecoveredSpan> spans, boolean trueTimes) {
  /** A record may give only whole seconds, of which the middle is taken. */
  private static final long ROUNDING_MS = 500;

  /** The fixes that bound a collect's place are looked for this far around the spans. */
  private static final long MARGIN_MS = 3_600_000;

  public SensorRecord {
    if (spans.isEmpty()) {
      throw new IllegalArgumentException("it is complete for no time at all");
    }
  }

  public SensorRecord(List<Event> collects, List<RecoveredSpan> spans) {
    this(collects, spans, false);
  }

  /** Whether {@link #missingFrom} should be given that event of the log. */
  boolean needs(Event event) {
    Event said = LateRecord.unwrapped(event);
    long lastMs = Math.max(said.timeMs(), said.type() == EventType.BLIND ? said.value() : 0);
    return fromMs() - MARGIN_MS <= lastMs && said.timeMs() <= untilMs() + MARGIN_MS;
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
   * The collects that the log lacks. Each that it has stands for one at most.
   *
   * @throws IllegalArgumentException if the log contradicts the record, or they can be read
   *     together in two ways
   */
  List<Event> missingFrom(Collection<Event> log, RosterHistory rows, Mission mission) {
    NavigableMap<Long, Event> fixes = new TreeMap<>();
    log.stream().filter(Event::hasFix).forEach(fix -> fixes.put(fix.timeMs(), fix));
    collects.forEach(collect -> requireInReach(collect, fixes, rows, mission));
    List<Event> logged = collectsIn(log);
    long slackMs = slackMs(mission);
    double fixesM = Math.max(1, 2 * mission.tolerance().fixM());
    List<Alignment.Pair> pairs =
        Alignment.of(
            collects,
            logged,
            slackMs,
            other -> surrounds(other, slackMs),
            (row, other) -> misfit(row, other, slackMs, fixesM));
    BitSet known = new BitSet();
    BitSet found = new BitSet();
    for (Alignment.Pair pair : pairs) {
      requireSure(collects.get(pair.row()), logged.get(pair.logged()), slackMs);
      known.set(pair.row());
      found.set(pair.logged());
    }
    without(found, logged).forEach(unmatched -> requireOutside(unmatched, slackMs));
    if (pairs.isEmpty() && !collects.isEmpty() && !trueTimes) {
      throw new IllegalArgumentException(
          "the log has none of its collects, so nothing confirms the sensor's clock. Check that, correct the times if need be, and add --true-times");
    }
    return without(known, collects);
  }

  private static List<Event> collectsIn(Collection<Event> log) {
    return log.stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.COLLECT)
        .sorted(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::seq))
        .toList();
  }

  private static List<Event> without(BitSet paired, List<Event> events) {
    return IntStream.range(0, events.size())
        .filter(i -> !paired.get(i))
        .mapToObj(events::get)
        .toList();
  }

  /** Two receivers may differ, so places only choose the row. */
  private static double misfit(Event row, Event logged, long slackMs, double fixesM) {
    double apart = row.hasFix() && logged.hasFix() ? metres(row, logged) / fixesM : 0;
    double late = (double) (row.timeMs() - logged.timeMs()) / (double) slackMs;
    return Unicode.same(row.label(), logged.label())
        ? apart * apart + late * late
        : Double.POSITIVE_INFINITY;
  }

  /** Whether the files reach so far on both sides that they would hold its row. */
  private boolean surrounds(Event logged, long slackMs) {
    return fromMs() + slackMs <= logged.timeMs() && logged.timeMs() <= untilMs() - slackMs;
  }

  private boolean isSure(Event row, Event logged, long slackMs) {
    return surrounds(logged, slackMs)
        || Math.abs(row.timeMs() - logged.timeMs()) <= RobotClock.SLACK_MS
        || row.timeMs() < spans.getFirst().fromMs() - slackMs
        || row.timeMs() > spans.getLast().untilMs() + slackMs;
  }

  private void requireSure(Event row, Event logged, long slackMs) {
    if (!isSure(row, logged, slackMs)) {
      throw new IllegalArgumentException(
          "its collect at %s may or may not be the log's of %s. Widen --from and --until by 2 s, and give that time's rows too"
              .formatted(
                  Instant.ofEpochMilli(row.timeMs()), Instant.ofEpochMilli(logged.timeMs())));
    }
  }

  private static void requireInReach(
      Event collect, NavigableMap<Long, Event> fixes, RosterHistory rows, Mission mission) {
    long timeMs = collect.timeMs();
    double speedMps = rows.loosestDuring(timeMs - MARGIN_MS, timeMs + MARGIN_MS).maxSpeedMps();
    for (Map.Entry<Long, Event> fix :
        Arrays.asList(fixes.floorEntry(timeMs), fixes.ceilingEntry(timeMs))) {
      if (fix != null
          && collect.hasFix()
          && metres(fix.getValue(), collect)
              > mission.positionErrorM()
                  + speedMps
                      * (double) (Math.abs(fix.getKey() - timeMs) + slackMs(mission))
                      / 1000) {
        throw new IllegalArgumentException(
            "it has a collect at %s, %s m from the robot's fix of %s. Its clock or time zone is wrong, or it is another robot's"
                .formatted(
                    Instant.ofEpochMilli(timeMs),
                    Math.round(metres(fix.getValue(), collect)),
                    Instant.ofEpochMilli(fix.getKey())));
      }
    }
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

  /**
   * Reads the log's past, and then gives the record's collects that it lacks, or says why the two
   * cannot be compared. The mission may change while it is read.
   */
  void compareWith(
      SpooledLog log,
      Shelf shelf,
      Supplier<Own> known,
      Consumer<List<Event>> missing,
      Consumer<String> refused) {
    if (untilMs() > log.floorMs()) {
      refused.accept(
          "it goes on past the log's end, at "
              + Instant.ofEpochMilli(log.floorMs())
              + "; let the agent run first");
      return;
    }
    KeptStamps kept =
        new KeptStamps(
            firstCollectMs() - slackMs(known.get().rulebook().mission()),
            collects().isEmpty() ? 0 : log.lastSeq());
    shelf.read(
        event -> {
          kept.add(event);
          return needs(event);
        },
        events -> {
          try {
            kept.requireWhole();
            Own now = known.get();
            missing.accept(missingFrom(events, now.rows(), now.rulebook().mission()));
          } catch (IllegalArgumentException e) {
            refused.accept(String.valueOf(e.getMessage()));
          }
        });
  }
}
