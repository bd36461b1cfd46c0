package jigsaw.rules.shared.presence;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.filter.Airspace;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Promise;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/** Finds the stays that one agent's consecutive events prove. No stay crosses a gap in the log. */
final class StayTrack implements Track {
  private final StaySummary summary;
  private final Rule rule;
  private final int agent;
  private final FoldSink sink;
  private final Locator locator;
  private final long amendedMs;
  private final double metresPerMs;

  /** Whether this track finds the stays that are uncertain, and not those that are proved. */
  private final boolean near;

  /** Such a track, where there is no tolerance and so no path to find them by. */
  private final @Nullable StayTrack unsure;

  /** Only a shortfall needs to know when the agent cannot have been outside. */
  private final @Nullable SureStays sure;

  /** The cells that it has been well inside, and could have been in, since the last flush. */
  private int[] heldCells = Places.NONE;

  private long heldFromMs;
  private long heldToMs;
  private long heldFirstSeq;
  private long heldLastSeq;

  /** {@code unsure} asks also for the stays of events that lack a height, as near facts. */
  StayTrack(StaySummary summary, int agent, FoldSink sink, boolean unsure) {
    this(
        summary,
        agent,
        sink,
        false,
        unsure ? new StayTrack(summary, agent, sink, true, null) : null);
  }

  private StayTrack(
      StaySummary summary, int agent, FoldSink sink, boolean near, @Nullable StayTrack unsure) {
    this.near = near;
    this.unsure = unsure;
    this.summary = summary;
    this.rule = summary.rule();
    this.agent = agent;
    this.sink = sink;
    this.locator = new Locator(rule.places());
    RosterHistory rosterHistory = rule.mission().rosterHistory(agent);
    this.sure =
        rule.spec().isShortfall()
                && !rule.mission().tolerance().isNone()
                && rule.narrowing().ofCounted().isTagged(rosterHistory.loosestSince(0))
            ? new SureStays(rule, agent, sink)
            : null;
    this.amendedMs = rosterHistory.amendedMs();
    this.metresPerMs = rosterHistory.latest().maxSpeedMps() / 1000;
  }

  @Override
  public long prefetch() {
    return amendedMs + heldLastSeq + locator.prefetch();
  }

  @Override
  public void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
    if (unsure != null) {
      unsure.fold(run, before, after);
    }
    EventView entry = before != null ? before : run.first();
    int[] throughout = leadsInto(entry, run) ? ifFlat(locator.holdingAll(entry, run, 0)) : null;
    int[] cells = throughout != null && !near ? throughout : cellsOf(entry);
    EventView latest = throughout != null ? run.last() : entry;
    for (int i = throughout != null ? run.size() : before != null ? 0 : 1; i <= run.size(); i++) {
      EventView next = i < run.size() ? run.get(i) : after;
      if (next == null) {
        break;
      }
      int[] nextCells = cellsOf(next);
      boolean stayed = !latest.hidesPosition() && next.timeMs() >= latest.timeMs();
      if (!stayed || !Arrays.equals(cells, nextCells)) {
        long toMs = Math.max(latest.timeMs() + 1, stayed ? next.timeMs() : 0);
        report(cells, new Stay(entry.timeMs(), toMs, entry.seq(), next.seq(), false), false);
        entry = next;
        cells = nextCells;
      }
      latest = next;
    }
    if (cells.length > 0) {
      report(
          cells,
          new Stay(entry.timeMs(), latest.timeMs() + 1, entry.seq(), latest.seq(), true),
          before != null && after == null && entry.seq() == before.seq());
    }
  }

  @Override
  public void foldLate(DecodedRun run) {
    EventView event = run.first();
    if (rule.mission().service(agent).standDowns().holds(event.timeMs())) {
      foldCarried(List.of(event), true);
      return;
    }
    if (unsure != null) {
      unsure.foldLate(run);
    }
    if (event.hasFix()) {
      report(
          cellsOf(event),
          new Stay(event.timeMs(), event.timeMs() + 1, event.seq(), event.seq(), false),
          false);
      if (!rule.mission().tolerance().isNone()) {
        nearStays().fold(agent, List.of(event), 0, false);
      }
    }
  }

  private NearStays nearStays() {
    return new NearStays(summary, found -> sink.fact(new Near(found)));
  }

  @Override
  public void carried(
      @Nullable EventView before, @Nullable DecodedRun run, @Nullable EventView after) {
    if (run == null || after != null || !isFarFromAllCells(before, run)) {
      foldCarried(StaySummary.pathOf(before, run, after), false);
    }
  }

  /** A fleet in store whose agents run then costs no more than one in service. */
  private boolean isFarFromAllCells(@Nullable EventView before, DecodedRun run) {
    EventView first = before != null ? before : run.first();
    if (!leadsInto(first, run) || first.timeMs() < amendedMs) {
      return false;
    }
    Tolerance tolerance = rule.mission().tolerance();
    double radiusM = NearStays.radiusM(tolerance, metresPerMs, tolerance.silenceMs());
    int[] cells = locator.holdingAll(first, run, radiusM);
    return cells != null && cells.length == 0;
  }

  /** No coverage is awaited of the agent, so none of its facts may wait for that. */
  private void foldCarried(List<EventView> events, boolean late) {
    if (unsure != null) {
      unsure.foldCarried(events, late);
    }
    CarriedStays stays = new CarriedStays(summary, agent, sink);
    stays
        .proved(events, this::cellsOf)
        .forEach(
            (cell, all) ->
                all.forEach(stay -> report(new int[] {cell}, late ? stay.closed() : stay, false)));
    stays.foldNear(events);
  }

  @Override
  public void mayHaveStayed(Event late, long untilMs) {
    if (unsure != null) {
      unsure.mayHaveStayed(late, untilMs);
    }
    long seenToMs = late.timeMs() + 1;
    Stay stay =
        new Stay(late.timeMs(), seenToMs, untilMs, untilMs, late.seq(), late.seq(), false, 0);
    for (int cell : cellsOf(late)) {
      sink.fact(new Near(Presence.of(rule, cell, agent, List.of(stay))));
      sink.doubt(
          Doubt.ofLatePiece(rule.index(), cell, agent, late.seq(), late.timeMs(), untilMs - 1));
    }
  }

  private int[] cellsOf(EventView event) {
    int[] shown = rule.filter().placesOf(agent, event);
    if (!near) {
      return shown;
    }
    AgentSpec row = rule.mission().rosterHistory(agent).at(event.timeMs());
    return Places.only(
        rule.places().holding(event),
        cell -> {
          Airspace airspace = rule.narrowing().airspace(cell);
          return airspace != null
              && !airspace.holds(event, row, 0)
              && airspace.leastWayM(event, row, 0, 0) == 0;
        });
  }

  /** The same, and quicker for an agent that is far from every edge. */
  private int[] cellsAround(EventView event) {
    int[] cells = ifFlat(locator.holding(event));
    return cells != null && !near ? cells : cellsOf(event);
  }

  /** The locator knows only outlines, so its answer does not hold for a cell that has layers. */
  private int @Nullable [] ifFlat(int @Nullable [] cells) {
    for (int i = 0; cells != null && i < cells.length; i++) {
      if (rule.narrowing().airspace(cells[i]) != null) {
        return null;
      }
    }
    return cells;
  }

  static boolean leadsInto(EventView first, DecodedRun run) {
    return first.isRoutine() && run.first().isRoutine() && first.timeMs() <= run.first().timeMs();
  }

  @Override
  public void stayed(Event last, Promise promise) {
    if (unsure != null) {
      unsure.stayed(last, promise);
    }
    if (!last.hidesPosition() && promise.untilMs() > last.timeMs()) {
      report(cellsAround(last), Stay.after(last, promise, !near), true);
    }
  }

  /**
   * A cell hears nothing of what ended before it was added. Retention did not keep those events for
   * it, and the shard would join them to a stay that a Violation names.
   *
   * @param continues whether the agent was already reported as still inside
   */
  private void report(int[] cells, Stay whole, boolean continues) {
    Stay stay = cells.length == 0 ? null : whileTagged(whole);
    if (stay == null) {
      return;
    }
    for (int cell : cells) {
      long sinceMs = rule.span(cell).fromMs() - rule.lookbackMs();
      if (stay.toMs() <= sinceMs) {
        continue;
      }
      Presence fact = Presence.of(rule, cell, agent, List.of(stay));
      if (near && stay.carried()) {
        new CarriedStays(summary, agent, sink).reportNear(fact);
      } else if (near) {
        sink.fact(new Near(fact));
      } else if (continues && stay.fromMs() >= sinceMs && !mayBreakWithTime(cell, stay)) {
        sink.continuation(fact);
      } else {
        sink.fact(fact);
      }
    }
  }

  /** The shard hints a cell only as it hears of it, so such a stay must not be held back. */
  private boolean mayBreakWithTime(int cell, Stay stay) {
    return summary.measure() != null
        || (rule.narrowing().narrows(cell)
            && rule.narrowing().nextChangeMs(agent, cell, stay.fromMs())
                < stay.toMs() + StaySummary.NOTICE_MS);
  }

  /**
   * Another region may not have heard yet that the agent has lost its tag, so the stay ends there.
   */
  private @Nullable Stay whileTagged(Stay stay) {
    if (amendedMs == 0) {
      return stay;
    }
    RosterHistory rows = rule.mission().rosterHistory(agent);
    long endMs = stay.fromMs();
    for (long atMs = endMs; atMs < stay.toMs(); atMs = rows.rowAt(atMs).untilMs()) {
      endMs = rule.concerns(rows.at(atMs)) ? rows.rowAt(atMs).untilMs() : endMs;
    }
    // An earlier stay may yet have to cut short an off that was promised into a later tag.
    return rule.concerns(rows.loosestSince(stay.toMs()))
        ? stay
        : endMs > stay.fromMs() ? stay.cutTo(stay.fromMs(), endMs) : null;
  }

  @Override
  public void moved(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      boolean opens) {
    if (sure != null) {
      sure.moved(before, run, after, opens);
    }
    if (run != null
        && after == null
        && !opens
        && hold(before != null ? before : run.first(), run)) {
      return;
    }
    nearStays().fold(agent, StaySummary.pathOf(before, run, after), 0, opens);
  }

  /**
   * Far from every edge, the agent could have been only in the cells that hold its fixes, and there
   * for the whole time. Returns false if it was not so far.
   */
  private boolean hold(EventView first, DecodedRun run) {
    Tolerance tolerance = rule.mission().tolerance();
    long stepMs = Math.max(run.first().timeMs() - first.timeMs(), run.longestStepMs());
    if (!leadsInto(first, run) || stepMs > tolerance.silenceMs() || first.timeMs() < amendedMs) {
      return false;
    }
    int[] cells =
        ifFlat(locator.holdingAll(first, run, NearStays.radiusM(tolerance, metresPerMs, stepMs)));
    if (cells != null && cells.length > 0) {
      if (heldLastSeq != first.seq() || !Arrays.equals(cells, heldCells)) {
        flush();
        heldCells = cells;
        heldFirstSeq = first.seq();
        heldFromMs =
            Math.max(
                rule.mission().countsFromMs(agent), NearStays.earliestMs(rule.mission(), first));
      }
      heldLastSeq = run.last().seq();
      heldToMs = run.last().timeMs() + tolerance.clockMs() + 1;
    }
    return cells != null;
  }

  @Override
  public void flush() {
    if (sure != null) {
      sure.flush();
    }
    for (int cell : heldCells) {
      Stay stay = new Stay(heldFromMs, heldToMs, heldFirstSeq, heldLastSeq, false);
      sink.fact(new Near(Presence.of(rule, cell, agent, List.of(stay))));
    }
    heldCells = Places.NONE;
  }

  @Override
  public void movedOn(Event last, long untilMs, boolean opens) {
    if (sure != null) {
      sure.movedOn(last, untilMs, opens);
    }
    if (last.isRoutine() && last.timeMs() >= amendedMs) {
      Tolerance tolerance = rule.mission().tolerance();
      long movingMs = Math.clamp(untilMs - last.timeMs(), 0, tolerance.silenceMs());
      int[] cells = locator.holdingAll(last, NearStays.radiusM(tolerance, metresPerMs, movingMs));
      if (cells != null && cells.length == 0) {
        return;
      }
    }
    nearStays().fold(agent, List.of(last), untilMs, opens);
  }
}
