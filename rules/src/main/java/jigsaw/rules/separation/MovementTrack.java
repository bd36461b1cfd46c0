package jigsaw.rules.separation;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Promise;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.rules.shared.presence.Stay;
import jigsaw.rules.shared.presence.StaySummary;
import org.jspecify.annotations.Nullable;

/**
 * Follows one agent. Ordinary fixes go into boxes. What a request could not find again is stated at
 * once: a stay at an {@code off}, a late record, and a leg up to a window's end or a gap. Once the
 * agent has no fix, or is silent for too long, a doubt takes over.
 */
final class MovementTrack implements Track {
  private final Rule rule;
  private final Mission mission;
  private final Tolerance tolerance;
  private final int agent;
  private final FoldSink sink;
  private final Legs legs;
  private final Locator locator;
  private final long countsFromMs;

  /**
   * The event whose leg has been stated up to a silence. Further markers would only repeat that.
   */
  private @Nullable Event silentSince;

  MovementTrack(MovementSummary summary, int agent, FoldSink sink) {
    this.agent = agent;
    this.sink = sink;
    rule = summary.rule;
    mission = rule.mission();
    tolerance = mission.tolerance();
    legs = new Legs(summary, agent);
    locator = new Locator(rule.places());
    countsFromMs = mission.countsFromMs(agent);
  }

  @Override
  public long prefetch() {
    return countsFromMs + locator.prefetch();
  }

  /** Under a tolerance the same events come to {@link #moved}, which then takes the fixes. */
  @Override
  public void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
    if (before != null) {
      parkUntil(before, run.first());
    }
    parkUntil(run.last(), after);
    if (tolerance.isNone()) {
      foldFixes(null, run, null, sink::fact);
      if (!Legs.isOrdinary(run.first()) && !isOff(run.first())) {
        stateFix(run.first(), sink::fact);
      }
    }
  }

  @Override
  public void foldStay(DecodedRun copy, EventView next) {
    parkUntil(copy.first(), next);
  }

  private void parkUntil(EventView off, @Nullable EventView next) {
    if (isOff(off)) {
      long toMs = Math.max(off.timeMs() + 1, next == null ? 0 : next.timeMs());
      park(
          off,
          new Stay(
              off.timeMs(), toMs, off.seq(), next == null ? off.seq() : next.seq(), next == null));
    }
  }

  @Override
  public void stayed(Event last, Promise promise) {
    if (isOff(last) && promise.untilMs() > last.timeMs()) {
      park(last, Stay.after(last, promise, true));
    }
  }

  private void park(EventView off, Stay stay) {
    forEachPlace(
        off,
        0,
        (place, at) -> {
          // Retention has not kept, for a place that was added later, the events of earlier stays.
          if (stay.toMs() > rule.span(place).fromMs() - rule.lookbackMs()) {
            sink.fact(Parking.of(rule, place, agent, at, stay));
          }
        });
  }

  @Override
  public void moved(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      boolean opens) {
    EventView first = run != null ? run.first() : after;
    if (before != null && first != null && opens) {
      stateOpening(before, first);
    } else if (before != null && first != null && !legs.isOrdinary(before, first)) {
      stateWay(before, first);
    }
    foldFixes(opens ? null : before, run, after, sink::fact);
    if (run != null && !Legs.isOrdinary(run.first()) && !isOff(run.first())) {
      stateFix(run.first(), sink::fact);
    }
    if (run != null && after != null && !legs.isOrdinary(run.last(), after)) {
      stateWay(run.last(), after);
    }
  }

  @Override
  public void movedOn(Event last, long untilMs, boolean opens) {
    if (!isOff(last) && !last.equals(silentSince)) {
      stateOnwards(last, untilMs, false);
      silentSince = mission.silentFromMs(last.timeMs(), untilMs) < untilMs ? last : null;
    }
  }

  @Override
  public void foldLate(DecodedRun run) {
    stateFix(run.first(), this::reportUnawaited);
  }

  /**
   * It may be switched off and carried away at any moment, so no off or marker says where it is.
   */
  @Override
  public void carried(
      @Nullable EventView before, @Nullable DecodedRun run, @Nullable EventView after) {
    foldFixes(before, run, after, this::reportUnawaited);
    if (run != null && !Legs.isOrdinary(run.first())) {
      stateFix(run.first(), this::reportUnawaited);
    }
  }

  /**
   * No Clear has waited for these fixes, so the shard is told to look at those that it has given.
   */
  private void reportUnawaited(Movement movement) {
    sink.fact(movement);
    sink.doubt(
        Doubt.ofLatePiece(
            rule.index(), movement.place(), agent, 1, movement.fromMs(), movement.untilMs() - 1));
  }

  /** Boxes the ordinary fixes of the run, and the ordinary ways to and from them. */
  private void foldFixes(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      Consumer<Movement> found) {
    int[] holding = run == null ? null : placesHoldingAll(before, run, after);
    if (holding != null && holding.length == 0) {
      return;
    }
    List<EventView> events = StaySummary.pathOf(before, run, after);
    int firstNew = before == null ? 0 : 1;
    int endNew = firstNew + (run == null ? 0 : run.size());
    for (int place : holding != null ? holding : placesAround(events)) {
      boolean inside = holding != null && rule.narrowing().airspace(place) == null;
      legs.summarise(place, events, firstNew, endNew, inside, found);
      if (sink.takesDetails()) {
        legs.detail(place, events, this::reportIfNear);
      }
    }
  }

  private void reportIfNear(Movement details) {
    if (!details.details().isEmpty()) {
      sink.fact(details);
    }
  }

  /** The places that hold all those fixes, if no other place is in their way. Otherwise null. */
  private int @Nullable [] placesHoldingAll(
      @Nullable EventView before, DecodedRun run, @Nullable EventView after) {
    if (after != null || !run.first().isRoutine()) {
      return null;
    }
    EventView first = before != null && legs.isOrdinary(before, run.first()) ? before : run.first();
    long longestMs = Math.max(run.first().timeMs() - first.timeMs(), run.longestStepMs());
    return locator.holdingAll(first, run, legs.marginM(first.timeMs(), longestMs));
  }

  private int[] placesAround(List<EventView> events) {
    Box flown = null;
    long firstMs = Long.MAX_VALUE;
    for (EventView event : events) {
      if (event.hasFix()) {
        Box fix = new Box(event.latE7(), event.latE7(), event.lonE7(), event.lonE7());
        flown = flown == null ? fix : flown.union(fix);
        firstMs = Math.min(firstMs, event.timeMs());
      }
    }
    return flown == null
        ? Places.NONE
        : rule.places()
            .touching(flown.grown(legs.marginM(firstMs, tolerance.silenceMs())), firstMs);
  }

  private void stateFix(EventView fix, Consumer<Movement> found) {
    forEachPlace(fix, 0, (place, at) -> found.accept(Movement.stating(rule, place, agent, at)));
  }

  /** A prompt first fix says where the agent came from, and does so better than the roster. */
  private void stateOpening(EventView opening, EventView first) {
    long beganMs = Math.max(countsFromMs, opening.timeMs());
    long tookMs = first.timeMs() - beganMs;
    if (isOff(opening)
        || !first.hasFix()
        || tookMs > tolerance.silenceMs()
        || mission.windowOf(beganMs) != mission.windowOf(first.timeMs())) {
      stateWay(opening, first);
    } else if (tookMs > 0) {
      state(first, tookMs, first.timeMs(), beganMs, first.timeMs(), false);
    }
  }

  private void stateWay(EventView from, EventView to) {
    if (!isOff(from)) {
      stateOnwards(from, to.timeMs(), !to.hasFix());
    } else if (!to.hasFix()) {
      state(from, 0, to.timeMs(), to.timeMs(), to.timeMs() + 1, true);
    } else {
      stateDeparture(from, to);
    }
  }

  /** The agent gives no further fix before that time. */
  private void stateOnwards(EventView last, long untilMs, boolean losesFix) {
    long silentMs = mission.silentFromMs(last.timeMs(), untilMs);
    long fromMs = Math.max(countsFromMs, last.timeMs());
    long endMs = Math.max(fromMs + 1, Math.min(untilMs, silentMs));
    boolean lost = losesFix || silentMs < untilMs || last.hidesPosition();
    state(last, endMs - last.timeMs(), last.timeMs(), fromMs, endMs, lost);
  }

  /**
   * An agent that is off stays for as long as it can and still be where it comes back. A window
   * goes only by the events that are stamped before its end, so no earlier one hears of this.
   */
  private void stateDeparture(EventView off, EventView back) {
    double movedM =
        Math.max(
            Geo.distanceM(off.latE7(), off.lonE7(), back.latE7(), back.lonE7()),
            off.height().metresFrom(back.height()));
    double speedMps = legs.speedMps(off.timeMs(), Math.max(off.timeMs(), back.timeMs()));
    long tookMs = speedMps == 0 ? 0 : (long) Math.ceil(1000 * movedM / speedMps);
    long leftMs = Math.max(off.timeMs(), back.timeMs() - tookMs);
    long fromMs =
        Math.max(Math.max(leftMs, countsFromMs), mission.startOf(mission.windowOf(back.timeMs())));
    if (fromMs < back.timeMs()) {
      state(off, back.timeMs() - leftMs, leftMs, fromMs, back.timeMs(), false);
    }
  }

  /** States a leg from that position, on which the agent is under way for at most {@code ms}. */
  private void state(
      EventView position, long ms, long stampMs, long fromMs, long untilMs, boolean lastKnown) {
    forEachPlace(
        position,
        lastKnown ? Math.max(ms, Movement.LAST_KNOWN_MS) : ms,
        (place, at) ->
            sink.fact(
                Movement.stating(
                    rule, place, agent, at.bounding(stampMs, fromMs, untilMs, lastKnown))));
  }

  /** Gives the places that the agent could get to in so long, each with the fix as a leg. */
  private void forEachPlace(EventView fix, long ms, BiConsumer<Integer, Leg> found) {
    if (!fix.hasFix()) {
      return;
    }
    Box around = Box.around(fix.latE7(), fix.lonE7(), legs.marginM(fix.timeMs(), ms));
    for (int place : rule.places().touching(around, fix.timeMs())) {
      Leg at = legs.at(place, fix, ms);
      if (at != null) {
        found.accept(place, at);
      }
    }
  }

  private static boolean isOff(EventView event) {
    return event.type() == EventType.OFF && event.hasFix();
  }
}
