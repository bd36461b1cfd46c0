package jigsaw.robot.mavlink;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/** A vehicle's last ten minutes of positions, which place its captures and check their times. */
final class RecentTrack {
  static final long LENGTH_MS = 600_000;

  /** Fixes further apart than this say too little of the way between them. */
  static final long MAX_STEP_MS = 3000;

  /** How far a capture's place may lie from the track at its time. */
  private static final double AGREEMENT_M = 15;

  private static final double SAME_PLACE_M = 1;

  /** Further back, a survey may have passed the same place before. */
  private static final long SEARCHED_MS = 15_000;

  private final NavigableMap<Long, Event> positions = new TreeMap<>();

  private long firstMs = Long.MAX_VALUE;

  void add(Event position) {
    firstMs = Math.min(firstMs, position.timeMs());
    positions.put(position.timeMs(), position);
    positions.headMap(position.timeMs() - LENGTH_MS).clear();
  }

  /** The time of the first position ever, or Long.MAX_VALUE. */
  long firstMs() {
    return firstMs;
  }

  /** Whether its fixes show that the vehicle is not at that place now, and has not just been. */
  boolean isFarFrom(Event place, long nowMs) {
    Event here = expectedAt(nowMs);
    return Stream.concat(Stream.of(here), positions.tailMap(nowMs - SEARCHED_MS).values().stream())
        .allMatch(fix -> fix.hasFix() && distanceM(fix, place) > AGREEMENT_M);
  }

  boolean reaches(long timeMs) {
    return positions.ceilingKey(timeMs) != null;
  }

  /** Whether a position on either side of that time had no fix. */
  boolean wasLostAt(long timeMs) {
    return Stream.of(positions.floorEntry(timeMs), positions.ceilingEntry(timeMs))
        .anyMatch(near -> near != null && !near.getValue().hasFix());
  }

  boolean wasAt(Event place, long timeMs) {
    return place.hasFix() && at(timeMs).hasFix() && distanceM(at(timeMs), place) <= SAME_PLACE_M;
  }

  /** The position between the fixes on either side. It has no fix if they are lacking. */
  Event at(long timeMs) {
    return along(positions.floorEntry(timeMs), positions.ceilingEntry(timeMs), timeMs);
  }

  /** The same, and just after the last fix where its last leg leads. */
  Event expectedAt(long timeMs) {
    if (positions.isEmpty() || reaches(timeMs) || timeMs - positions.lastKey() > MAX_STEP_MS) {
      return at(timeMs);
    }
    return along(positions.lowerEntry(positions.lastKey()), positions.lastEntry(), timeMs);
  }

  private static Event along(
      Map.@Nullable Entry<Long, Event> before,
      Map.@Nullable Entry<Long, Event> after,
      long timeMs) {
    if (before == null
        || after == null
        || !before.getValue().hasFix()
        || !after.getValue().hasFix()
        || after.getKey() - before.getKey() > MAX_STEP_MS) {
      return Event.position(timeMs, 0, 0);
    }
    Event from = before.getValue();
    Event to = after.getValue();
    double share = (double) (timeMs - from.timeMs()) / Math.max(1, to.timeMs() - from.timeMs());
    double eastE7 = Math.IEEEremainder((double) to.lonE7() - from.lonE7(), 360e7);
    return Event.position(
            timeMs,
            from.latE7() + (int) (share * (to.latE7() - from.latE7())),
            (int) Math.IEEEremainder(from.lonE7() + share * eastE7, 360e7))
        .at(from.height().towards(to.height(), share));
  }

  /**
   * When the vehicle was at a capture's place: the first of these times that fits the track, else
   * the time of the nearest recent fix if that fits, else the first of them.
   */
  long timeAt(Event place, List<Long> timesMs) {
    if (!place.hasFix()) {
      return timesMs.getFirst();
    }
    for (long timeMs : timesMs) {
      Event then = expectedAt(timeMs);
      if (!then.hasFix() || distanceM(then, place) <= AGREEMENT_M) {
        return timeMs;
      }
    }
    return positions
        .tailMap(timesMs.getLast() - SEARCHED_MS, true)
        .descendingMap()
        .values()
        .stream()
        .filter(fix -> fix.hasFix() && distanceM(fix, place) <= AGREEMENT_M)
        .min(Comparator.comparingDouble(fix -> distanceM(fix, place)))
        .map(Event::timeMs)
        .orElse(timesMs.getFirst());
  }

  private static double distanceM(Event one, Event other) {
    return Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
  }
}
