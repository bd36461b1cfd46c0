package jigsaw.summary.doubts;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.MutableEvent;
import jigsaw.core.log.OnlyAction;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Follows one agent's log in order: its last fix, and the doubts that its blind spells and lost
 * fixes raise. It also takes the events from before the agent counts, whose doubt may outlast that.
 */
public final class PositionTracker {
  /** The order is part of the stored format. */
  private enum Unplaced {
    NO,
    DURING_OFF,
    OTHERWISE
  }

  /** Added to the stored {@link Unplaced} if the state of the doubts follows it. */
  private static final int HAS_DOUBTS = 3;

  private final Rulebook rulebook;
  private final int agent;
  private final FoldSink sink;
  private final long countsFromMs;
  private final StandDowns standDowns;
  private final AgentDoubts doubts;
  private final UncertainPieces uncertain;
  private final MutableEvent lastFix = new MutableEvent();
  private final EarlierAnchors earlier;

  /** The event since which the position has been unknown, or null while it is known. */
  private @Nullable Event unplacedSince;

  /** The last event since the last fix that says nothing of the position, or 0. */
  private long placelessSeq;

  private long blindUntilMs;

  /** No marker was needed before this time, so a doubt may find Clears there. */
  private long offUntilMs;

  /**
   * Whether an earlier off still held at {@link #unplacedSince}. A later one makes no doubt late.
   */
  private boolean unplacedDuringOff;

  /** Only spares repeated reports, so it is not saved. */
  private long prolongedUntilMs;

  /** The rare blind spells that went on after a fix: the first number of each, by its end. */
  private final NavigableMap<Long, Long> overlongBlinds = new TreeMap<>();

  public PositionTracker(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
    this.countsFromMs = rulebook.mission().countsFromMs(agent);
    this.standDowns = rulebook.mission().service(agent).standDowns();
    this.doubts = new AgentDoubts(rulebook, agent, sink);
    this.uncertain = new UncertainPieces(rulebook, agent, sink);
    this.earlier = new EarlierAnchors(rulebook.mission(), agent);
  }

  public long prefetch() {
    return countsFromMs + blindUntilMs + lastFix.prefetch() + (doubts.awaitsFix() ? 1 : 0);
  }

  /** Where the agent's reach grows from. Its limits do not bind it to a fix that does not count. */
  public @Nullable Fix anchor() {
    return lastFix.isEmpty() || lastFix.timeMs() < countsFromMs
        ? rulebook.mission().startingFix(agent)
        : heldUntil(unplacedSince == null ? Mission.NO_END : unplacedSince.timeMs());
  }

  public Disproof disproof() {
    return doubts.disproof();
  }

  /** For a tracker that begins in the middle of the log. */
  public void assume(Disproof known) {
    doubts.assume(known);
  }

  /** The last fix, if an off holds the agent there no later than that. Any event ends an off. */
  private Fix heldUntil(long endedMs) {
    long timeMs = Math.min(fixOf(lastFix).timeMs(), Math.max(lastFix.timeMs(), endedMs));
    return new Fix(timeMs, lastFix.latE7(), lastFix.lonE7());
  }

  /** Where a doubt spreads from. If an early fix and the roster disagree, it could be anywhere. */
  private @Nullable Fix lastKnown() {
    Fix anchor = anchor();
    if (lastFix.isEmpty() || lastFix.timeMs() >= countsFromMs) {
      return anchor;
    }
    Fix early = fixOf(lastFix);
    if (anchor == null) {
      return early;
    }
    double allowedM =
        rulebook
            .reach()
            .allowanceM(
                rulebook.mission().rosterHistory(agent).at(countsFromMs),
                Math.max(0, anchor.timeMs() - early.timeMs()));
    return Geo.distanceM(early.latE7(), early.lonE7(), anchor.latE7(), anchor.lonE7()) <= allowedM
        ? anchor
        : null;
  }

  /**
   * The number of its last fix, if that is from before it counts and the roster denies it; or 0.
   */
  public long deniedEarlySeq() {
    Fix start = lastFix.isEmpty() || isCounted() ? null : anchor();
    return start != null
            && Geo.distanceM(start.latE7(), start.lonE7(), lastFix.latE7(), lastFix.lonE7())
                > rulebook.mission().positionErrorM()
        ? lastFix.seq()
        : 0;
  }

  private Fix fixOf(EventView event) {
    long offUntilMs =
        event.type() == EventType.OFF
            ? Math.min(event.value(), standDowns.promiseEndMs(event.timeMs()))
            : 0;
    return new Fix(Math.max(event.timeMs(), offUntilMs), event.latE7(), event.lonE7());
  }

  /** The first event of a blind spell that has outlasted a fix and lasts to that time, if any. */
  public long firstSeqBlindAt(long timeMs) {
    return overlongBlinds.tailMap(timeMs, true).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether a blind that it has taken lasts to that time. */
  public boolean isBlindAt(long timeMs) {
    return blindUntilMs >= timeMs || overlongBlinds.ceilingKey(timeMs) != null;
  }

  /**
   * The last fix, if all events after it up to this one, which it has taken, say nothing of the
   * position. Otherwise null.
   */
  public @Nullable Event fixCarriedThrough(long seq) {
    return seq <= placelessSeq && lastFix.seq() < seq && unplacedSince == null
        ? lastFix.toEvent()
        : null;
  }

  /** Only the first of a run can raise a doubt, but for that of a height. */
  public void accept(DecodedRun run) {
    accept(run.first(), run.lookalike(), run.recovered());
    for (int i = 1; i < run.size() && doubts.awaitsFix(); i++) {
      doubts.fixed(run.get(i));
    }
    if (run.size() > 1 && uncertain.hasCeilingAt(run.first().timeMs())) {
      for (int i = 1; i < run.size(); i++) {
        reportUncertainStay(run.get(i), run.get(i).timeMs());
        doubts.checkLimits(run.get(i));
        uncertain.accept(run.get(i), false, disproof());
        lastFix.set(run.get(i));
      }
    } else if (run.size() > 1) {
      lastFix.set(run.last());
      doubts.checkLimits(run);
    }
    doubtLate(run.late());
  }

  public void accept(Event event) {
    accept(event, Lookalike.of(event), RecoveredSpan.of(event));
    doubtLate(LateRecord.heldBy(event));
  }

  /** Reports only what the event takes back from earlier doubts. Its own are raised elsewhere. */
  public void acceptClosures(Event event) {
    Lookalike lookalike = Lookalike.of(event);
    if (lookalike != null && lookalike.isBlind()) {
      doubts.noteUnread(event);
    }
    if (Lookalike.asBlind(event).hasFix()) {
      doubts.fixed(event);
    }
    RecoveredSpan recovered = RecoveredSpan.of(event);
    if (recovered != null) {
      doubts.recovered(event, recovered);
    }
  }

  /** Gives a tracker that is further on in the log the doubts whose fix it has yet to come to. */
  public void handOverDoubts(PositionTracker further, long takenThroughSeq) {
    boolean hasLaterFix = further.hasHadFix() && further.lastFix.seq() > takenThroughSeq;
    doubts.handOver(hasLaterFix ? further.lastFix.timeMs() : -1, further.doubts);
  }

  /**
   * Raises the doubt of what a late record holds: a blind, an action with no fix, or a second one.
   */
  private void doubtLate(@Nullable Event held) {
    if (held == null) {
      return;
    }
    doubts.checkLimits(held);
    uncertain.accept(held, true, disproof());
    if (held.timeMs() < countsFromMs) {
      doubtIfOfEarlierLog(held);
    }
    Lookalike lookalike = Lookalike.of(held);
    Concerns second = lookalike == null || isOwnAction(held) ? null : lookalike.actions();
    for (Rule rule : rulebook.rules()) {
      if (second != null && doubts.hides(rule, second, held.timeMs())) {
        doubtLate(rule, Doubt.ANY_PLACE, held, Missing.Cause.UNKNOWN_ACTION, held.timeMs());
      }
      if (held.type() == EventType.BLIND) {
        if (doubts.hides(rule, Concerns.of(held), held.timeMs())) {
          doubtLate(rule, Doubt.ANY_PLACE, held, Missing.Cause.BLIND, held.value());
        }
      } else if (!held.hasFix()) {
        if (rule.filter().needsFix(held)) {
          doubtLate(rule, Doubt.ANY_PLACE, held, Missing.Cause.NO_FIX, held.timeMs());
        }
        for (int place : rule.filter().laterPlacesNeedingFix(held)) {
          doubtLate(rule, place, held, Missing.Cause.NO_FIX, held.timeMs());
        }
      }
    }
  }

  /**
   * A robot may hand a new log an action that it has kept from the time of its last. That log may
   * have it too, so it cannot be counted.
   */
  private void doubtIfOfEarlierLog(Event early) {
    Mission mission = rulebook.mission();
    if (!early.mayBeAction()
        || early.timeMs() < mission.startsMs()
        || mission.service(agent).earlierLog() == ServicePeriod.FIRST_LOG) {
      return;
    }
    for (Rule rule : rulebook.rules()) {
      if (!rule.filter().reads().position() && rule.filter().takes(early)) {
        sink.doubt(
            new Doubt(
                rule.index(),
                agent,
                early.seq(),
                Missing.Cause.BLIND,
                early.timeMs(),
                early.timeMs(),
                early.hasFix() ? fixOf(early) : null,
                List.of(),
                Doubt.ANY_PLACE,
                true,
                new DoubtTerms.Lasting()));
      }
    }
  }

  private void doubtLate(Rule rule, int place, Event held, Missing.Cause cause, long untilMs) {
    long fromMs = Math.max(held.timeMs(), countsFromMs);
    long throughMs = lastCountedMs(rule, Math.max(held.timeMs(), untilMs - 1));
    Fix anchor = held.hasFix() ? fixOf(held) : lastKnown();
    if (!held.hasFix() && isCounted() && standDowns.separate(fromMs, lastFix.timeMs())) {
      anchor = null;
    } else if (!held.hasFix() && isCounted() && lastFix.timeMs() > fromMs) {
      // It was within reach of the later fix, which is the reach from one as much earlier.
      long mirroredMs = 2 * fromMs - lastFix.timeMs();
      anchor = mirroredMs < 0 ? null : new Fix(mirroredMs, lastFix.latE7(), lastFix.lonE7());
    } else if (!held.hasFix() && isCounted() && anchor != null && anchor.timeMs() > fromMs) {
      anchor = heldUntil(fromMs);
    }
    if (throughMs >= fromMs) {
      Doubt doubt =
          new Doubt(
              rule.index(),
              agent,
              held.seq(),
              cause,
              fromMs,
              throughMs,
              anchor,
              List.of(),
              place,
              true,
              termsOf(rule, held, cause),
              disproof());
      ServingPeriodDoubts.partsOf(doubt, rulebook).forEach(sink::doubt);
    }
  }

  private long lastCountedMs(Rule rule, long stampMs) {
    return uncertain.mayCountFromTheStart(rule, stampMs) ? countsFromMs : stampMs;
  }

  private void reportUncertainStay(@Nullable EventView next, long throughMs) {
    if (!disproof().isEmpty() && unplacedSince == null && isCounted()) {

      uncertain.stayed(lastFix, next, throughMs, disproof());
    }
  }

  private DoubtTerms termsOf(Rule rule, EventView event, Missing.Cause cause) {
    return switch (cause) {
      case BLIND -> doubts.termsOfBlind(rule, new Concerns(event.label()), event.timeMs());
      case NO_FIX -> doubts.termsOf(rule.summary().weigh(event));
      default -> new DoubtTerms.Lasting();
    };
  }

  private void accept(
      EventView event, @Nullable Lookalike lookalike, @Nullable RecoveredSpan recovered) {
    // A log that is read from the middle has gaps that were no silence.
    if (event.seq() == Math.max(lastFix.seq(), placelessSeq) + 1) {
      reportSilenceUntil(event.timeMs(), event.hasFix());
    }
    reportUncertainStay(event, event.timeMs());
    if (lookalike != null && lookalike.isBlind()) {
      doubts.noteUnread(event);
      follow(lookalike.blindFor(event));
    } else if (recovered != null && !event.hasFix() && unplacedSince == null && isCounted()) {
      placelessSeq = event.seq();
    } else {
      follow(event);
    }
    uncertain.accept(event, false, disproof());
    if (recovered != null) {
      doubts.recovered(event, recovered);
    }
    if (event.timeMs() < countsFromMs) {
      doubtIfOfEarlierLog(event.toEvent());
    }
    Concerns actions =
        lookalike == null || lookalike.isBlind() || isOwnAction(event) ? null : lookalike.actions();
    if (actions != null) {
      for (Rule rule : rulebook.rules()) {
        if (doubts.hides(rule, actions, event.timeMs())) {
          doubt(rule, event, Missing.Cause.UNKNOWN_ACTION, event.timeMs());
        }
      }
    }

    // Its own doubts come before the seal that lets Clears rest on it.
    if (event.type() == EventType.OFF) {
      offUntilMs =
          Math.max(offUntilMs, Math.min(event.value(), standDowns.promiseEndMs(event.timeMs())));
    }
  }

  private void follow(EventView event) {
    boolean blind = event.type() == EventType.BLIND;
    if (event.hasFix()) {
      if (unplacedSince != null) {
        reportUnplacedUntil(event.timeMs());
        if (blindUntilMs > event.timeMs()) {
          overlongBlinds.putIfAbsent(blindUntilMs, unplacedSince.seq());
        }
        blindUntilMs = 0;
        unplacedSince = null;
      }
      // Only now, since the doubt that this fix ends goes by the height before it.
      doubts.checkLimits(event);
      doubts.fixed(event);
      Mission mission = rulebook.mission();
      if (!isCounted() || mission.windowOf(event.timeMs()) != mission.windowOf(lastFix.timeMs())) {
        earlier.add(anchor());
      }
      lastFix.set(event);
      if (!blind) {
        return;
      }
    } else {
      doubts.checkLimits(event);
    }
    if (!event.hasFix() || event.hidesPosition()) {
      losePosition(event);
    } else {
      overlongBlinds.putIfAbsent(event.value(), event.seq());
    }
    for (Rule rule : rulebook.rules()) {
      if (blind && doubts.hides(rule, new Concerns(event.label()), event.timeMs())) {
        doubtBlind(rule, event);
      } else if (!event.hasFix() && rule.filter().needsFix(event)) {
        doubt(rule, event, Missing.Cause.NO_FIX, event.timeMs());
      }
      if (!event.hasFix()) {
        for (int place : rule.filter().laterPlacesNeedingFix(event)) {
          doubt(rule, place, event, Missing.Cause.NO_FIX, event.timeMs());
        }
      }
    }
  }

  private void doubtBlind(Rule rule, EventView blind) {
    Event only = rulebook.mission().tolerance().isNone() ? null : OnlyAction.of(blind);
    if (only == null || !rule.filter().needsFix(only)) {
      doubt(rule, blind, Missing.Cause.BLIND, blind.value());
      return;
    }
    DoubtTerms weight = rule.summary().weigh(only);
    Doubt doubt =
        spreading(rule, Doubt.ANY_PLACE, blind, Missing.Cause.NO_FIX, blind.value(), true, weight);
    if (doubt != null) {
      doubts.raise(doubt, blind.timeMs());
    }
  }

  /** A type that a rule names is understood, whatever else it looks like. */
  private boolean isOwnAction(EventView event) {
    return event.type() == EventType.OTHER && rulebook.ownActions().contains(event.label());
  }

  private void losePosition(EventView event) {
    blindUntilMs = Math.max(blindUntilMs, event.type() == EventType.BLIND ? event.value() : 0);
    if (unplacedSince == null) {
      unplacedSince = event.toEvent();
      prolongedUntilMs = 0;
      unplacedDuringOff = event.timeMs() < offUntilMs;
    } else if (mayBeginWindow(event.timeMs())) {
      // A fix in this same instant would end the doubt just short of that window.
      reportUnplacedUntil(event.timeMs() + 1);
    }
  }

  /** With no tolerance to widen a doubt, the first instant of a window's lookback matters too. */
  private boolean mayBeginWindow(long timeMs) {
    Mission mission = rulebook.mission();
    return timeMs == countsFromMs
        || timeMs % (mission.tolerance().isNone() ? 1000 : mission.windowMs()) == 0;
  }

  /**
   * The log is sealed through that event, and the next is not before that time. An event after it
   * may have been taken already, and says nothing about the sealed windows.
   */
  public void sealed(long lastSeq, long markedEndMs, long untilMs) {
    if (unplacedSince != null && unplacedSince.seq() <= lastSeq) {
      reportUnplacedUntil(untilMs);
    }
    if (lastFix.seq() <= lastSeq) {
      reportSilenceUntil(markedEndMs, false);
      reportUncertainStay(null, untilMs - 1);
    }
  }

  /** If the position is unknown, takes it to stay so until that time, which may lie ahead. */
  public void prolongUnplacedUntil(long untilMs) {
    if (unplacedSince != null && unplacedSince.timeMs() < untilMs && untilMs > prolongedUntilMs) {
      prolongedUntilMs = untilMs;
      reportUnplacedUntil(untilMs);
    }
  }

  /** If the position is unknown now, it was unknown up to this time. */
  private void reportUnplacedUntil(long untilMs) {
    Event since = unplacedSince;
    if (since == null) {
      return;
    }
    Missing.Cause cause = Missing.Cause.NO_FIX;
    if (since.hidesPosition() && rulebook.mission().tolerance().isNone()) {
      cause = Missing.Cause.BLIND;
    } else if (since.hidesPosition()) {
      // The blind has a doubt of its own. After it the log is complete, and only lacks a fix.
      since = since.stamped(since.seq(), Math.max(since.timeMs(), since.value()));
      if (since.timeMs() >= untilMs) {
        return;
      }
    }
    for (Rule rule : rulebook.rules()) {
      if (doubts.hides(rule, Concerns.POSITION, since.timeMs())) {
        doubtPosition(rule, since, cause, untilMs, unplacedDuringOff);
      }
    }
  }

  /** Under a tolerance, an agent that is not off has no fix once it has been silent too long. */
  private void reportSilenceUntil(long untilMs, boolean fixed) {
    Mission mission = rulebook.mission();
    if (mission.tolerance().isNone() || unplacedSince != null) {
      return;
    }
    EventView last = isCounted() ? lastFix : FlightPath.opening(mission, agent, lastFix);
    long servingPeriodEndMs = standDowns.promiseEndMs(Math.max(last.timeMs(), countsFromMs));
    if (untilMs < servingPeriodEndMs) {
      reportSilenceAfter(last, untilMs, fixed);
      return;
    }
    reportSilenceAfter(last, servingPeriodEndMs, false);
    // Each later serving period begins with no fix, unless a prompt first one says where it came
    // from.
    long fromMs = standDowns.servesFromMs(servingPeriodEndMs);
    StandDown latest = standDowns.overBy(untilMs);
    long toMs =
        fixed && latest != null && isPrompt(latest.untilMs(), untilMs) ? latest.untilMs() : untilMs;
    if (fromMs < toMs) {
      reportNoFix(last, fromMs, toMs, false);
    }
  }

  private boolean isPrompt(long beganMs, long fixMs) {
    Mission mission = rulebook.mission();
    return mission.silentFromMs(beganMs, fixMs) == Mission.NO_END
        && mission.windowOf(fixMs) == mission.windowOf(beganMs);
  }

  private void reportSilenceAfter(EventView last, long untilMs, boolean fixed) {
    Mission mission = rulebook.mission();
    long fromMs = mission.silentFromMs(last.timeMs(), untilMs);
    if (!last.hasFix()) {
      // It could be anywhere, unless a prompt first fix in the same window says where it came from.
      fromMs = fixed && isPrompt(countsFromMs, untilMs) ? Mission.NO_END : countsFromMs;
    }
    // A shard cuts a doubt that begins in service, but this one would seem to begin afterwards.
    long leavesMs = mission.service(agent).leavesMs();
    boolean endedWithService = last.timeMs() < leavesMs && leavesMs <= fromMs;
    if (fromMs < untilMs && last.type() != EventType.OFF && !endedWithService) {
      reportNoFix(last, fromMs, untilMs, fromMs < offUntilMs);
    }
  }

  private void reportNoFix(EventView last, long fromMs, long untilMs, boolean duringOff) {
    Event since = last.toEvent().stamped(Math.max(1, last.seq()), fromMs);
    for (Rule rule : rulebook.rules()) {
      if (doubts.hides(rule, Concerns.POSITION, fromMs)) {
        doubtPosition(rule, since, Missing.Cause.NO_FIX, untilMs, duringOff);
      }
    }
  }

  private void doubt(Rule rule, EventView since, Missing.Cause cause, long untilMs) {
    doubt(rule, Doubt.ANY_PLACE, since, cause, untilMs);
  }

  /** Raises the doubt that the event itself gives rise to. */
  private void doubt(Rule rule, int place, EventView event, Missing.Cause cause, long untilMs) {
    Doubt doubt = spreading(rule, place, event, cause, untilMs, true, termsOf(rule, event, cause));
    if (doubt != null && cause == Missing.Cause.NO_FIX) {
      doubts.raiseForAction(doubt);
    } else if (doubt != null) {
      doubts.raise(doubt, event.timeMs());
    }
  }

  private void doubtPosition(
      Rule rule, Event since, Missing.Cause cause, long untilMs, boolean duringOff) {
    Doubt doubt =
        spreading(
            rule,
            Doubt.ANY_PLACE,
            since,
            cause,
            untilMs,
            duringOff,
            doubts.termsOf(DoubtTerms.Unplaced.PLAIN));
    if (doubt != null) {
      doubts.raise(doubt, untilMs);
    }
  }

  /** A doubt that spreads from the last fix. Null if it ends before the agent counts. */
  private @Nullable Doubt spreading(
      Rule rule,
      int place,
      EventView since,
      Missing.Cause cause,
      long untilMs,
      boolean mayBeLate,
      DoubtTerms terms) {
    long fromMs = Math.max(since.timeMs(), countsFromMs);
    long throughMs = lastCountedMs(rule, Math.max(since.timeMs(), untilMs - 1));
    if (throughMs < fromMs) {
      return null;
    }
    Fix anchor = lastKnown();
    List<Fix> narrowing =
        isCounted() && lastFix.timeMs() <= fromMs ? earlier.narrowing(anchor) : List.of();
    return new Doubt(
        rule.index(),
        agent,
        since.seq(),
        cause,
        fromMs,
        throughMs,
        anchor,
        narrowing,
        place,
        mayBeLate && fromMs < offUntilMs,
        terms,
        disproof());
  }

  /** There must have been one. */
  public Event lastFix() {
    return lastFix.toEvent();
  }

  public boolean hasHadFix() {
    return !lastFix.isEmpty();
  }

  /** The last fix that counts. */
  public @Nullable Event lastCountedFix() {
    return isCounted() ? lastFix.toEvent() : null;
  }

  private boolean isCounted() {
    return !lastFix.isEmpty() && lastFix.timeMs() >= countsFromMs;
  }

  public void write(@Nullable EventView tail, ByteWriter out) {
    StoredEvents.write(lastFix, tail, out);
    disproof().write(out);
    Unplaced unplaced =
        unplacedSince == null
            ? Unplaced.NO
            : unplacedDuringOff ? Unplaced.DURING_OFF : Unplaced.OTHERWISE;
    if (doubts.isBlank() && placelessSeq <= lastFix.seq()) {
      out.choice(unplaced);
    } else {
      doubts.write(out.varint(unplaced.ordinal() + (long) HAS_DOUBTS).varint(placelessSeq));
    }
    if (unplacedSince != null) {
      StoredEvents.write(unplacedSince, out);
    }
    out.varint(blindUntilMs)
        .list(
            overlongBlinds.entrySet(),
            (spell, to) -> to.varint(spell.getKey()).varint(spell.getValue()));
    earlier.write(out);
    out.varint(offUntilMs);
  }

  public void restore(@Nullable EventView tail, ByteReader in) {
    StoredEvents.read(lastFix, tail, in);
    assume(Disproof.read(in));
    int code = in.index(2 * HAS_DOUBTS);
    if (code >= HAS_DOUBTS) {
      placelessSeq = in.varint();
      doubts.restore(in);
    }
    Unplaced unplaced = Unplaced.values()[code % HAS_DOUBTS];
    unplacedSince = unplaced == Unplaced.NO ? null : StoredEvents.read(in);
    unplacedDuringOff = unplaced == Unplaced.DURING_OFF;
    blindUntilMs = in.varint();
    for (int left = in.count(); left > 0; left--) {
      overlongBlinds.put(in.varint(), in.varint());
    }
    earlier.restore(in);
    offUntilMs = in.varint();
  }
}
