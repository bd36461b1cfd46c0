package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Locator;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.EventView;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Finds when one agent must have been inside a cell: for as long before and after a fix as it would
 * need to get out from there. As with {@link NearStays}, a window uses only the fixes that are
 * stamped before its end. A fix speaks only as far as the events beside it, so the result does not
 * depend on how the log was cut into batches.
 */
final class SureStays {
  private static final long NOT_SURE = -1;

  private final Rule rule;
  private final Mission mission;
  private final Tolerance tolerance;
  private final int agent;
  private final FoldSink sink;
  private final Locator locator;

  /** By cell, what has been found since the last flush. */
  private final Map<Integer, List<Stay>> held = new TreeMap<>();

  SureStays(Rule rule, int agent, FoldSink sink) {
    this.rule = rule;
    this.mission = rule.mission();
    this.tolerance = mission.tolerance();
    this.agent = agent;
    this.sink = sink;
    this.locator = new Locator(rule.places());
  }

  /** See {@link jigsaw.core.rule.Track#moved}. */
  void moved(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      boolean opens) {
    if (run != null && after == null && !opens && isFarFromEdges(before, run)) {
      return;
    }
    List<EventView> path = StaySummary.pathOf(before, run, after);
    for (int i = opens ? 1 : 0; i < path.size(); i++) {
      EventView fix = path.get(i);
      for (int cell : cellsOf(fix)) {
        long spareMs = spareMs(fix, cell);
        if (spareMs != NOT_SURE) {
          addBefore(fix, cell, spareMs, i > 0 ? path.get(i - 1) : fix);
          addAfter(fix, cell, spareMs, i + 1 < path.size() ? path.get(i + 1) : fix);
        }
      }
    }
    if (opens && path.size() > 1 && NearStays.isOff(path.getFirst())) {
      for (int cell : cellsOf(path.getFirst())) {
        if (spareMs(path.getFirst(), cell) != NOT_SURE) {
          addAfter(path.getFirst(), cell, 0, path.get(1));
        }
      }
    }
  }

  /** Takes the run if it lies well outside or well inside every cell, and says whether it does. */
  private boolean isFarFromEdges(@Nullable EventView before, DecodedRun run) {
    EventView first = before != null ? before : run.first();
    long stepMs = Math.max(run.first().timeMs() - first.timeMs(), run.longestStepMs());
    if (!StayTrack.leadsInto(first, run)
        || stepMs > tolerance.silenceMs()
        || first.timeMs() < mission.rosterHistory(agent).amendedMs() + tolerance.silenceMs()) {
      return false;
    }
    int[] cells = locator.holdingAll(first, run, 0);
    if (cells == null || (cells.length > 0 && rule.narrowing().hasLayers())) {
      return false;
    }
    for (int cell : cells) {
      // No fix of the run is nearer to an edge than the first, less the size of the run's box.
      AgentSpec limits = mission.rosterHistory(agent).latest();
      double depthM = rule.narrowing().depthM(cell, rule.places().shape(cell), first, limits);
      double unseenS = (double) (stepMs + ShortStaySummary.clockErrorMs(rule, cell) + 1) / 1000;
      if (depthM - 1.01 * acrossM(first, run) < limits.maxSpeedMps() * unseenS) {
        return false;
      }
    }
    for (int cell : cells) {
      add(cell, first.timeMs(), run.last().timeMs(), first, run.last());
    }
    return true;
  }

  private static double acrossM(EventView first, DecodedRun run) {
    return Geo.distanceM(
        Math.min(first.latE7(), run.south()),
        Math.min(first.lonE7(), run.west()),
        Math.max(first.latE7(), run.north()),
        Math.max(first.lonE7(), run.east()));
  }

  /** The agent has no further event before that time. */
  void movedOn(EventView last, long untilMs, boolean opens) {
    boolean parked = NearStays.isOff(last);
    for (int cell : untilMs > last.timeMs() && (parked || !opens) ? cellsOf(last) : new int[0]) {
      long spareMs = spareMs(last, cell);
      long fromMs = last.timeMs();
      if (spareMs != NOT_SURE && parked) {
        // As a promise, so that the shard cuts it short if the agent comes back early.
        add(
            cell,
            new Stay(fromMs, fromMs + 1, fromMs + 1, untilMs, seqOf(last), seqOf(last), false, 0));
      } else if (spareMs != NOT_SURE) {
        add(cell, fromMs, Math.min(untilMs - 1, fromMs + spareMs), last, last);
      }
    }
    flush();
  }

  void flush() {
    held.forEach(
        (cell, stays) ->
            sink.fact(new Near(new SurePresence(Presence.of(rule, cell, agent, stays)))));
    held.clear();
  }

  private int[] cellsOf(EventView event) {
    int[] cells = locator.holding(event);
    return cells.length == 0 ? cells : rule.filter().placesOf(agent, event);
  }

  /** For how long around its stamp the fix keeps the agent inside, or {@link #NOT_SURE}. */
  private long spareMs(EventView fix, int cell) {
    long timeMs = fix.timeMs();
    long silenceMs = tolerance.silenceMs();
    AgentSpec limits =
        mission.rosterHistory(agent).loosestDuring(Math.max(0, timeMs - silenceMs), timeMs);
    double depthM = rule.narrowing().depthM(cell, rule.places().shape(cell), fix, limits);
    double exitMs =
        limits.maxSpeedMps() == 0 ? Double.MAX_VALUE : 1000 * depthM / limits.maxSpeedMps();
    double spareMs = exitMs - (double) ShortStaySummary.clockErrorMs(rule, cell);
    return depthM < 0 || spareMs < 0 || fix.hidesPosition()
        ? NOT_SURE
        : (long) Math.min(spareMs, (double) silenceMs);
  }

  private void addBefore(EventView fix, int cell, long spareMs, EventView before) {
    long fromMs = Math.max(windowStartMs(fix), Math.max(before.timeMs(), fix.timeMs() - spareMs));
    add(cell, Math.min(fromMs, fix.timeMs()), fix.timeMs(), fix, fix);
  }

  private void addAfter(EventView fix, int cell, long spareMs, EventView next) {
    long throughMs = Math.min(next.timeMs(), fix.timeMs() + spareMs);
    if (NearStays.isOff(fix) && next.seq() > fix.seq()) {
      double metresPerMs =
          mission.rosterHistory(agent).loosestDuring(fix.timeMs(), next.timeMs()).maxSpeedMps()
              / 1000;
      long leavesMs = NearStays.departureMs(rule, fix, next, metresPerMs);
      throughMs = Math.max(throughMs, Math.max(windowStartMs(next) - 1, leavesMs));
    }
    add(cell, fix.timeMs(), throughMs, fix, next);
  }

  private long windowStartMs(EventView event) {
    return mission.startOf(mission.windowOf(event.timeMs()));
  }

  private void add(int cell, long fromMs, long throughMs, EventView first, EventView last) {
    if (fromMs <= throughMs) {
      add(cell, new Stay(fromMs, throughMs + 1, seqOf(first), seqOf(last), false));
    }
  }

  private void add(int cell, Stay stay) {
    Stay.addTo(held.computeIfAbsent(cell, _ -> new ArrayList<>()), stay);
  }

  /** The roster's position has no number. */
  private static long seqOf(EventView event) {
    return Math.max(1, event.seq());
  }
}
