package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.filter.Airspace;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Finds when an agent could have been in a cell. At any instant it is no further from a fix than
 * {@code fix + max_speed * (time from its stamp + clock)}. A window uses only the fixes stamped
 * before its end, so that it waits for nothing after its own markers. Where the agent has no fix,
 * or is silent, a doubt takes over.
 */
final class NearStays {
  private static final double FAR = Double.POSITIVE_INFINITY;

  private final StaySummary summary;
  private final Rule rule;
  private final Mission mission;
  private final Tolerance tolerance;
  private final Consumer<Presence> found;

  NearStays(StaySummary summary, Consumer<Presence> found) {
    this.summary = summary;
    this.rule = summary.rule();
    this.mission = rule.mission();
    this.tolerance = mission.tolerance();
    this.found = found;
  }

  /** How far from the nearer of two fixes, so long apart, the agent can have been. */
  static double radiusM(Tolerance tolerance, double metresPerMs, long stepMs) {
    return tolerance.outerFixM() + metresPerMs * (double) (stepMs + 2 * tolerance.clockMs());
  }

  /** When the agent can first have been at the fix, as far as the fix's own window goes. */
  static long earliestMs(Mission mission, EventView fix) {
    long windowStartMs = mission.startOf(mission.windowOf(fix.timeMs()));
    return Math.max(windowStartMs, fix.timeMs() - mission.tolerance().clockMs());
  }

  /**
   * Takes consecutive events.
   *
   * @param untilMs the agent has no further event before this, or 0 if that is not known
   * @param opening whether the first only says where the agent was when it began to count
   */
  void fold(int agent, List<EventView> events, long untilMs, boolean opening) {
    long firstMs = events.getFirst().timeMs();
    AgentSpec limits =
        mission
            .rosterHistory(agent)
            .loosestDuring(firstMs, Math.max(untilMs, events.getLast().timeMs()));
    double metresPerMs = limits.maxSpeedMps() / 1000;
    int south = Integer.MAX_VALUE;
    int north = Integer.MIN_VALUE;
    int west = Integer.MAX_VALUE;
    int east = Integer.MIN_VALUE;
    long longestMs = 0;
    for (int i = 0; i < events.size(); i++) {
      EventView event = events.get(i);
      if (event.hasFix()) {
        south = Math.min(south, event.latE7());
        north = Math.max(north, event.latE7());
        west = Math.min(west, event.lonE7());
        east = Math.max(east, event.lonE7());
      }
      boolean last = i + 1 == events.size();
      long nextMs = last ? untilMs : events.get(i + 1).timeMs();
      long movingMs =
          !isOff(event)
              ? Math.min(nextMs - event.timeMs(), tolerance.silenceMs())
              : last ? 0 : nextMs - departureMs(rule, event, events.get(i + 1), metresPerMs);
      longestMs = Math.max(longestMs, movingMs);
    }
    if (south > north) {
      return;
    }
    double radiusM = radiusM(tolerance, metresPerMs, longestMs);
    Box flown = new Box(south, north, west, east).grown(radiusM);
    for (int cell : rule.places().touching(flown, firstMs)) {
      List<Stay> stays = new Walk(agent, cell, limits, radiusM).along(events, untilMs, opening);
      if (!stays.isEmpty()
          && !StaySummary.isFencedOff(rule, summary.reach(), cell, limits, events)) {
        found.accept(Presence.of(rule, cell, agent, stays));
      }
    }
  }

  static boolean isOff(EventView event) {
    return event.type() == EventType.OFF && event.hasFix();
  }

  /** An agent that is off stays for as long as it can and still be where it comes back. */
  static long departureMs(Rule rule, EventView off, EventView next, double metresPerMs) {
    if (!next.hasFix() || metresPerMs == 0) {
      return next.timeMs();
    }
    double movedM = Geo.distanceM(off.latE7(), off.lonE7(), next.latE7(), next.lonE7());
    if (rule.narrowing().hasLayers()) {
      movedM = Math.max(movedM, off.height().metresFrom(next.height()));
    }
    return Math.max(off.timeMs(), next.timeMs() - (long) Math.ceil(movedM / metresPerMs));
  }

  /** One pass over the events, for one cell. */
  private final class Walk {
    private final Shape cell;
    private final @Nullable Airspace airspace;
    private final AgentSpec limits;
    private final Box surroundings;
    private final double metresPerMs;
    private final long countsFromMs;
    private final long clockMs = tolerance.clockMs();
    private final List<Stay> stays = new ArrayList<>(0);
    private long firstSeq;
    private long lastSeq;

    /** Whether it has come to the end of a path that ends with an off. */
    private boolean parked;

    Walk(int agent, int place, AgentSpec limits, double radiusM) {
      this.limits = limits;
      this.airspace = rule.narrowing().airspace(place);
      this.cell = rule.places().shape(place);
      this.surroundings = cell.box().grown(radiusM);
      this.metresPerMs = limits.maxSpeedMps() / 1000;
      this.countsFromMs = mission.countsFromMs(agent);
    }

    List<Stay> along(List<EventView> events, long untilMs, boolean opening) {
      EventView from = events.getFirst();
      double fromLagMs = lagMs(from);
      firstSeq = lastSeq = Math.max(1, from.seq());
      if (!opening) {
        addFix(from, fromLagMs);
      }
      for (int i = 1; i < events.size(); i++) {
        EventView to = events.get(i);
        double toLagMs = lagMs(to);
        firstSeq = lastSeq;
        lastSeq = to.seq();
        if (to.timeMs() >= from.timeMs() && (from.hasFix() || (opening && i == 1))) {
          addLeg(from, fromLagMs, to, toLagMs);
        }
        addFix(to, toLagMs);
        from = to;
        fromLagMs = toLagMs;
      }
      if (untilMs > from.timeMs() && from.hasFix()) {
        firstSeq = lastSeq;
        parked = isOff(from);
        addTail(from, fromLagMs, untilMs);
      }
      return stays;
    }

    /** How long the agent needs between the event's position, less its error, and the cell. */
    private double lagMs(EventView event) {
      int lat = event.latE7();
      int lon = event.lonE7();
      if (!event.hasFix() || !surroundings.intersects(new Box(lat, lat, lon, lon))) {
        return FAR;
      }
      double asideM = cell.distanceM(lat, lon);
      double outsideM =
          airspace == null
              ? asideM - tolerance.outerFixM()
              : airspace.leastWayM(event, limits, asideM, tolerance.outerFixM());
      return outsideM <= 0 ? 0 : outsideM / metresPerMs;
    }

    /** A log may jump further than any history could, and its fixes must count all the same. */
    private void addFix(EventView event, double lagMs) {
      if (lagMs == 0) {
        add((double) earliestMs(mission, event), (double) (event.timeMs() + clockMs), false);
      }
    }

    private void addLeg(EventView from, double fromLagMs, EventView to, double toLagMs) {
      long fromMs = from.timeMs();
      long toMs = to.timeMs();
      long boundMs = Math.max(fromMs, windowStartMs(to));
      double leavesMs = to.hasFix() ? (double) (toMs + clockMs) - toLagMs : FAR;
      if (isOff(from)) {
        addTail(from, fromLagMs, toMs);
        long departureMs = departureMs(rule, from, to, metresPerMs);
        add(
            Math.max((double) boundMs, (double) (departureMs - clockMs) + fromLagMs),
            Math.min((double) toMs, leavesMs),
            false);
      } else if (toMs - fromMs > tolerance.silenceMs()) {
        addTail(from, fromLagMs, toMs);
      } else {
        addTail(from, fromLagMs, to.hasFix() ? boundMs : toMs);
        double arrivesMs = from.hasFix() ? (double) (fromMs - clockMs) + fromLagMs : 0;
        if (from.hasFix() || to.hasFix()) {
          add(Math.max((double) boundMs, arrivesMs), Math.min((double) toMs, leavesMs), false);
        }
      }
    }

    /** Adds what the event allows before that time, with no later fix to go by. */
    private void addTail(EventView last, double lagMs, long untilMs) {
      long lastMs = last.timeMs();
      if (!isOff(last)) {
        long endMs = Math.min(untilMs, mission.silentFromMs(lastMs, untilMs));
        add(
            Math.max((double) lastMs, (double) (lastMs - clockMs) + lagMs),
            (double) (endMs - 1),
            true);
      } else if (lagMs == 0) {
        add((double) lastMs, (double) (untilMs - 1), true);
      } else {
        // By the cluster's time it may still be arriving, or have left already.
        add(
            (double) lastMs,
            Math.min((double) (untilMs - 1), (double) (lastMs + clockMs) - lagMs),
            true);
        double earlyMs = (double) (last.value() - clockMs) + lagMs;
        add(
            Math.max((double) lastMs, earlyMs),
            (double) (Math.min(untilMs, last.value()) - 1),
            true);
      }
    }

    private long windowStartMs(EventView event) {
      return mission.startOf(mission.windowOf(event.timeMs()));
    }

    /** {@code promised} says that no event of that time shows it. */
    private void add(double earliestMs, double latestMs, boolean promised) {
      // Rounded first, or a stretch that ends with its window would lack what a longer one has
      // there.
      if (Math.floor(earliestMs) <= latestMs && latestMs >= (double) countsFromMs) {
        long fromMs = Math.max(countsFromMs, (long) earliestMs);
        long toMs = (long) latestMs + 1;
        long seenToMs = promised ? fromMs + 1 : toMs;
        Stay.addTo(
            stays,
            new Stay(
                fromMs, seenToMs, parked ? seenToMs : toMs, toMs, firstSeq, lastSeq, false, 0));
      }
    }
  }
}
