package jigsaw.summary.retention;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import jigsaw.core.filter.FarSiteNames;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.rule.Reach;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.EventRange;
import jigsaw.summary.limits.OutermostFixes;
import org.jspecify.annotations.Nullable;

/**
 * Finds an agent's next {@link LogBase}. It reads and hashes all that would expire, so a base
 * stands only on a marker that it has itself matched with the stored events.
 */
public final class Truncator {
  /** Bounds one call's time and memory. What is left waits for the next. */
  private static final long MOST_EVENTS = 1 << 20;

  private static final int MOST_MARKERS = 1 << 16;

  /** How far to look for the fixes that follow a base. */
  private static final int LOOK_AHEAD_EVENTS = 4096;

  /** The events from one matched marker to the next, of which there may be none. */
  private record Step(long afterWindow, long window, EventRange events, long firstMs, long lastMs) {
    boolean isIdle() {
      return events.last() < events.first();
    }
  }

  private final Mission mission;
  private final Coverage sealed;
  private final LogBase from;
  private final AgedLog log;
  private final NeededEvidence needs;
  private final long neededFromMs;
  private final DigestChain chain;
  private final CarriedEvents carriedEvents;
  private final OutermostFixes outermost;
  private final List<Step> steps = new ArrayList<>();
  private final RangeSet lateAbroad = new RangeSet();

  /** The base at the last matched marker, before it is known what stays. */
  private LogBase reached;

  /** What the log had disproved by that marker, and by the last event read. */
  private Disproof reachedDisproof = Disproof.NONE;

  private Disproof disproof;
  private long seq;
  private long firstMs = Long.MAX_VALUE;
  private long lastMs;

  private Truncator(
      Mission mission, Coverage sealed, LogBase from, AgedLog log, NeededEvidence needs) {
    this.mission = mission;
    this.sealed = sealed;
    this.from = from;
    this.log = log;
    this.needs = needs;
    neededFromMs = needs.fromMs(sealed.agent(), sealed.strayedSeq() > 0);
    chain = new DigestChain(mission.windowMs(), from.marker().digest());
    carriedEvents = new CarriedEvents();
    from.carriedEvents().forEach(carriedEvents::accept);
    outermost = new OutermostFixes(mission, sealed.agent());
    outermost.accept(from);
    reached = from;
    disproof = Disproof.of(from, mission);
    seq = from.lastSeq();
  }

  /**
   * A base after the present one, or null if nothing more may expire.
   *
   * @param sealed how far this replica has sealed the log
   */
  public static @Nullable LogBase next(
      Mission mission,
      Coverage sealed,
      @Nullable LogBase present,
      AgedLog log,
      NeededEvidence needs) {
    Marker origin =
        new Marker(sealed.agent(), -1, 0, new byte[DigestChain.BYTES], true, new byte[0]);
    Truncator truncator =
        new Truncator(
            mission, sealed, present == null ? LogBase.bare(origin) : present, log, needs);
    truncator.walk();
    return truncator.steps.isEmpty() ? null : truncator.withWhatStays();
  }

  private void walk() {
    // Two windows are left for the fix that follows the base.
    long beforeMs = Math.min(neededFromMs, needs.youngFromMs()) - 2 * mission.windowMs();
    long lastSeq = Math.min(unneededSeq(), log.agedThroughSeq());
    while (steps.size() < MOST_MARKERS && (steps.isEmpty() || seq - from.lastSeq() < MOST_EVENTS)) {
      Marker marker = log.nextAgedMarker();
      if (marker == null
          || mission.endOf(marker.window()) > Math.min(beforeMs, sealed.markedEndMs())) {
        return;
      }
      while (seq < marker.lastSeq() && marker.lastSeq() <= lastSeq) {
        Event event = log.event(seq + 1);
        if (event == null || event.timeMs() >= beforeMs) {
          return;
        }
        accept(event);
      }
      if (seals(marker)) {
        stepTo(marker);
      }
    }
  }

  private void accept(Event event) {
    chain.add(event);
    carriedEvents.accept(event);
    disproof = disproof.after(LateRecord.unwrapped(event), mission, sealed.agent());
    outermost.accept(event);
    if (mission.homes().isSlice() && isAbroad(LateRecord.heldBy(event))) {
      lateAbroad.add(event.seq(), event.seq());
    }
    seq = event.seq();
    firstMs = Math.min(firstMs, event.timeMs());
    lastMs = Math.max(lastMs, event.timeMs());
  }

  /**
   * Whether a late record's piece may count at a place that the slice lacks. Its owner may hear of
   * it only after a long cut, and no breach of limits names it, as one would a timely piece.
   */
  private boolean isAbroad(@Nullable Event held) {
    if (held == null) {
      return false;
    }
    AgentSpec row = mission.rosterHistory(sealed.agent()).at(held.timeMs());
    return (held.hasFix() && new Reach(mission).isOutsideBound(row, held.latE7(), held.lonE7()))
        || mission.rules().stream()
            .anyMatch(
                rule ->
                    new FarSiteNames(mission).has(rule.name(), held.site(), held.timeMs())
                        && rule.places().stream()
                            .noneMatch(
                                site ->
                                    Unicode.same(site.name(), held.site())
                                        && site.span().holds(held.timeMs())));
  }

  /** A later marker may have sealed the log although this one is wrong, or has events behind it. */
  private boolean seals(Marker marker) {
    if (marker.lastSeq() != seq || !Arrays.equals(chain.peek(), marker.digest())) {
      return false;
    }
    Event next = log.event(seq + 1);
    return seq == sealed.sealedSeq() || (next != null && !chain.continues(next));
  }

  private void stepTo(Marker marker) {
    long endMs = mission.endOf(marker.window());
    EventRange events = new EventRange(marker.agent(), reached.lastSeq() + 1, seq);
    steps.add(new Step(reached.marker().window(), marker.window(), events, firstMs, lastMs));
    long throughMs = Math.max(reached.throughMs(), Math.max(lastMs, endMs - 1));
    reached =
        new LogBase(
            marker, throughMs, carriedEvents.at(endMs), from.keptEvents(), from.keptWindows());
    reachedDisproof = disproof;
    chain.close();
    firstMs = Long.MAX_VALUE;
    lastMs = 0;
  }

  /**
   * Events stay in whole steps, with the markers before and after, so that they can be verified.
   */
  private @Nullable LogBase withWhatStays() {
    RangeSet events = from.keptEvents().copy();
    RangeSet windows = from.keptWindows().copy();
    RangeSet nameable = new RangeSet();
    if (!lookAhead()) {
      reached
          .carriedEvents()
          .forEach(carriedEvent -> nameable.add(carriedEvent.seq(), carriedEvent.seq()));
    }
    SortedMap<Long, Event> carried = new TreeMap<>();
    reached.carriedEvents().forEach(carriedEvent -> carried.put(carriedEvent.seq(), carriedEvent));
    for (long fixSeq : outermost.seqs()) {
      if (fixSeq <= reached.lastSeq()) {
        Event fix = eventOrCarriedEvent(fixSeq);
        if (fix == null) {
          return null;
        }
        carried.put(fixSeq, fix);
        nameable.add(fixSeq, fixSeq);
      }
    }
    for (long excessSeq : reachedDisproof.seqs().toArray()) {
      Event excess = eventOrCarriedEvent(excessSeq);
      if (excess == null) {
        return null;
      }
      carried.put(excessSeq, excess);
    }

    long earlierMs =
        from.carriedEvents().isEmpty() ? Long.MAX_VALUE : from.carriedEvents().getLast().timeMs();
    for (Step step : steps) {
      if (step.isIdle()) {
        continue;
      }
      EventRange own = step.events();
      // The event that follows a kept time ends the stay that a Violation there would name.
      boolean stays =
          needs.keeps(own, Math.min(earlierMs, step.firstMs()), step.lastMs())
              || nameable.intersects(own.first(), own.last())
              || lateAbroad.intersects(own.first(), own.last());
      earlierMs = step.lastMs();
      // The last marker after a kept event proves how long the agent stayed there.
      if (step.afterWindow() >= 0 && (stays || events.contains(own.first() - 1))) {
        windows.add(step.afterWindow(), step.afterWindow());
      }
      if (stays) {
        events.add(own.first(), own.last());
        windows.add(step.window(), step.window());
      }
    }
    return new LogBase(
        reached.marker(), reached.throughMs(), List.copyOf(carried.values()), events, windows);
  }

  private @Nullable Event eventOrCarriedEvent(long eventSeq) {
    return from.carriedEvents().stream()
        .filter(carriedEvent -> carriedEvent.seq() == eventSeq)
        .findAny()
        .orElseGet(() -> log.event(eventSeq));
  }

  /**
   * Reads on through events that the shards have judged, and says whether one is a fix. Until then
   * a breach of limits may yet name any carried event.
   */
  private boolean lookAhead() {
    // No window waits for an agent that leaves, so an early date does not show that it was judged.
    long judgedSeq =
        mission.service(sealed.agent()).isEverExcused() ? unneededSeq() : sealed.sealedSeq();
    long lastSeq = Math.min(judgedSeq, Math.max(seq, reached.lastSeq() + LOOK_AHEAD_EVENTS));
    boolean fixed = false;
    for (long next = reached.lastSeq() + 1; next <= lastSeq; next++) {
      Event event = log.event(next);
      if (event == null || event.timeMs() >= neededFromMs) {
        break;
      }
      fixed |= event.hasFix();
      if (next > seq) {
        outermost.accept(event);
      }
    }
    return fixed;
  }

  private long unneededSeq() {
    return Math.min(sealed.sealedSeq(), needs.fromSeq(sealed.agent()) - 1);
  }
}
