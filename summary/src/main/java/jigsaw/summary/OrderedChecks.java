package jigsaw.summary;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Breach;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.summary.doubts.PositionTracker;
import jigsaw.summary.late.LatePieces;
import jigsaw.summary.limits.LimitsCheck;
import jigsaw.summary.region.OutOfBoundsEvents;
import jigsaw.summary.seal.OutOfBoundsCheck;
import jigsaw.summary.seal.Sealer;
import jigsaw.summary.seal.UnlistedActions;
import org.jspecify.annotations.Nullable;

/**
 * The checks that need one agent's log in order: its digest, its limits and its position. It
 * reports what they find.
 */
final class OrderedChecks {
  // Flags in a checkpoint.
  private static final int FAULTY = 1;
  private static final int BEEN_ABROAD = 2;
  private static final int LACKS_ACTIONS = 4;

  final PositionTracker positionTracker;
  final UnlistedActions unreported;
  final Sealer sealer;
  final OutOfBoundsCheck outOfBoundsCheck;
  final FoldedTimes times = new FoldedTimes();

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final FoldSink sink;
  private final LimitsCheck limits;
  private final LatePieces late;
  private final @Nullable OutOfBoundsEvents outOfBoundsEvents;
  private final long countsFromMs;
  private final ServicePeriod service;
  private final long leavesMs;
  private final boolean lost;
  private final boolean namesActions;
  private Missing.@Nullable Cause fault;

  /** Carried events were checked when they arrived, so they raise no breach now. */
  private boolean skipping;

  OrderedChecks(Rulebook rulebook, int agent, LatePieces late, EventSource source, FoldSink sink) {
    this.mission = rulebook.mission();
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
    this.late = late;
    this.namesActions = !rulebook.ownActions().isEmpty();
    this.outOfBoundsEvents = OutOfBoundsEvents.of(rulebook, agent, sink);
    this.countsFromMs = mission.countsFromMs(agent);
    this.service = mission.service(agent);
    this.leavesMs = service.leavesMs();
    this.lost = service.lost();
    this.limits = new LimitsCheck(rulebook, agent, () -> source.base(agent), this::breached);
    this.positionTracker =
        new PositionTracker(
            rulebook, agent, outOfBoundsEvents == null ? sink : outOfBoundsEvents.watch);
    this.unreported =
        new UnlistedActions(
            rulebook, agent, outOfBoundsEvents == null ? sink : outOfBoundsEvents.watch);
    this.sealer = new Sealer(mission, agent, positionTracker, unreported);
    this.outOfBoundsCheck = new OutOfBoundsCheck(rulebook, agent, sealer);
  }

  long prefetch() {
    return sealer.prefetch()
        + limits.prefetch()
        + positionTracker.prefetch()
        + outOfBoundsCheck.lastSeq();
  }

  /** The agent owes its markers up to that time. */
  void noteSilence(long dueMs) {
    if (outOfBoundsEvents != null && mayHaveBeenAbroad()) {
      outOfBoundsEvents.watch.note(
          sealer.sealed().anchor(), Math.min(dueMs + 2 * mission.windowMs(), leavesMs));
    }
  }

  /** Whether the events that it has had in order may hold a piece outside the agent's bound. */
  boolean mayHaveBeenAbroad() {
    return outOfBoundsEvents == null
        || outOfBoundsEvents.hasReportedAny()
        || outOfBoundsCheck.lastSeq() > 0
        || positionTracker.deniedEarlySeq() > 0;
  }

  /** Why the log does not seal, or null. */
  Missing.@Nullable Cause fault() {
    return fault;
  }

  /**
   * Decodes the next run. An event outside the agent's service, or behind its marker, needs its own
   * checks and so is a run by itself.
   */
  void read(DecodedRun run, long throughSeq) {
    run.takeOtherTypesAsActions(namesActions);
    long timeMs = run.nextTimeMs();
    boolean alone = timeMs < Math.max(countsFromMs, sealer.markedEndMs()) || timeMs >= leavesMs;
    run.read(
        throughSeq,
        alone || lost ? 0 : Math.min(leavesMs, mission.endOf(mission.windowOf(timeMs))),
        mission.tolerance().isNone() ? Long.MAX_VALUE : mission.tolerance().silenceMs());
  }

  /** Takes the log's next events. */
  void accept(DecodedRun run) {
    EventView first = run.first();
    sealer.accept(run);
    times.accept(run);
    if (counts(first)) {
      reportEarlyFix(first.seq() - 1);
      if (outOfBoundsEvents != null) {
        noteStayAbroad(first.timeMs());
        outOfBoundsEvents.inspect(run);
      }
      if (!isExempt(run)) {
        limits.accept(run);
      }
      limits.checkLate(first, run.late());
      // No marker of a retired agent proves its stays, so its next event can prove a long one.
      Event stayedAt = first.timeMs() >= leavesMs ? positionTracker.lastCountedFix() : null;
      if (stayedAt != null) {
        late.noteRuledOut(stayedAt, first.timeMs());
      }
      if (first.timeMs() >= leavesMs && first.toEvent().showsService()) {
        late.noteAfterService(stayedAt, first.toEvent());
      }
      positionTracker.accept(run);
      reportIfBehindMarker(first);
    } else {
      limits.acceptEarly(first);
      positionTracker.accept(run);
    }
  }

  /** Checks events from beyond a gap against the log before it. */
  void inspect(DecodedRun run) {
    if (counts(run.first())) {
      for (int i = 0; i < run.size() && !isExempt(run); i++) {
        limits.inspect(run.get(i));
        outOfBoundsCheck.inspect(run.get(i));
      }
      limits.checkLate(run.first(), run.late());
      if (outOfBoundsEvents != null) {
        outOfBoundsEvents.inspect(run);
      }
      reportIfBehindMarker(run.first());
    }
  }

  /** Takes a marker all of whose events have been accepted, and says whether it sealed them. */
  boolean seal(Marker marker) {
    reportEarlyFix(marker.lastSeq());
    Sealer.Outcome outcome = sealer.seal(marker);
    fault = outcome == Sealer.Outcome.SEALED ? null : Missing.Cause.WRONG_DIGEST;
    noteSealedStayAbroad();
    if (outcome == Sealer.Outcome.EVENTS_BEHIND_IT) {
      reportTwoAccounts(marker.window(), marker.lastSeq() + 1);
    }
    return outcome == Sealer.Outcome.SEALED;
  }

  /** Goes on from the base as if its marker had just sealed. */
  void skipTo(LogBase base) {
    skipping = true;
    for (Event carriedEvent : base.carriedEvents()) {
      if (carriedEvent.seq() >= sealer.nextSeq() && !LogBase.isPlaceholder(carriedEvent)) {
        if (counts(carriedEvent)) {
          limits.accept(carriedEvent);
        } else {
          limits.acceptEarly(carriedEvent);
        }
        positionTracker.accept(carriedEvent);
      }
    }
    skipping = false;
    sealer.skipTo(base);
    outOfBoundsCheck.sealed(List.of());
  }

  /** Nothing more may be sealed. {@code seq} is 0 for a marker. */
  void twoAccounts(long seq) {
    fault = Missing.Cause.TWO_ACCOUNTS;
    reportTwoAccounts(Math.min(mission.windowOf(sealer.markedEndMs()), mission.lastWindow()), seq);
  }

  /**
   * What follows that event proves a stay into the mission, which the roster may have ruled out.
   */
  private void reportEarlyFix(long seq) {
    if (seq > 0 && positionTracker.deniedEarlySeq() == seq) {
      Event fix = positionTracker.lastFix();
      noteOrigin(Breach.ofEarlyFix(mission, agent, seq), fix, seq);
    }
  }

  void noteSealedStayAbroad() {
    noteStayAbroad(Math.max(sealer.markedEndMs(), sealer.offUntilMs()) - 1);
  }

  /** The agent stayed at its last fix. No limit is checked for one from before it counts. */
  private void noteStayAbroad(long throughMs) {
    if (outOfBoundsEvents != null
        && (outOfBoundsCheck.lastSeq() > 0 || positionTracker.deniedEarlySeq() > 0)
        && positionTracker.hasHadFix()) {
      outOfBoundsEvents.note(positionTracker.lastFix(), throughMs, null);
    }
  }

  private void reportIfBehindMarker(EventView event) {
    if (event.timeMs() < sealer.markedEndMs()) {
      noteOrigin(reportTwoAccounts(mission.windowOf(event.timeMs()), event.seq()), event);
    }
    if (event.timeMs() < sealer.markedEndMs()
        || event.timeMs() >= leavesMs
        || (outOfBoundsCheck.lastSeq() > 0 && lost)) {
      late.noteRuledOut(event.toEvent(), sealer.markedEndMs());
    }
  }

  private boolean isExempt(DecodedRun run) {
    return LatePieces.isExempt(run.first(), run.late(), run.recovered(), service);
  }

  private boolean counts(EventView event) {
    return event.timeMs() >= countsFromMs;
  }

  private Breach reportTwoAccounts(long window, long seq) {
    List<EventRange> events = seq > 0 ? List.of(new EventRange(agent, seq, seq)) : List.of();
    Breach breach = new Breach(agent, window, Limit.TWO_ACCOUNTS, events);
    sink.breach(breach);
    return breach;
  }

  private void breached(Breach breach, EventView event) {
    if (!skipping) {
      sink.breach(breach.under(mission));
      noteOrigin(breach.under(mission), event);
      outOfBoundsCheck.breached(breach.limit(), event);
      if (breach.limit() == Limit.STOOD_DOWN && service.standDowns().holds(event.timeMs())) {
        late.noteUnawaited(event.toEvent());
      }
    }
  }

  /**
   * A shard names an offender for a contradiction only if it has heard this of one of the pieces.
   */
  private void noteOrigin(Breach breach, EventView event) {

    noteOrigin(breach, event, event.seq());
    if (breach.limit() == Limit.RETIRED) {
      // No marker of a retired agent proves its stays, so this event proves the last one.
      Stream.of(LateRecord.heldBy(event.toEvent()), positionTracker.lastCountedFix())
          .filter(Objects::nonNull)
          .forEach(piece -> noteOrigin(breach, piece, event.seq()));
    }
  }

  /**
   * Tells the places for which that event is a piece that the event {@code seq} is an offender's.
   */
  private void noteOrigin(Breach breach, EventView piece, long seq) {
    if (outOfBoundsEvents != null) {
      outOfBoundsEvents.note(
          piece.seq() == seq ? piece : piece.toEvent().stamped(seq, piece.timeMs()),
          piece.timeMs(),
          breach);
    }
    for (Rule rule : rulebook.rules()) {
      int[] places = rule.filter().placesOf(agent, piece);
      for (int place : places) {
        sink.breach(breach.with(new Breach.Pieces(rule.index(), place, piece.timeMs(), seq, seq)));
      }
      late.noteOffending(rule, piece, places);
    }
  }

  /** {@code tail} is the last folded event, which need not be written again. */
  void write(@Nullable EventView tail, ByteWriter out) {
    outOfBoundsCheck.write(out);
    out.u8(
        (fault != null ? FAULTY : 0)
            | (outOfBoundsEvents != null && outOfBoundsEvents.hasReportedAny() ? BEEN_ABROAD : 0)
            | (unreported.isEmpty() ? 0 : LACKS_ACTIONS));
    if (fault != null) {
      out.choice(fault);
    }
    unreported.write(out);
    limits.write(out);
    positionTracker.write(tail, out);
    sealer.write(tail, out);
  }

  void restore(@Nullable EventView tail, ByteReader in) {
    outOfBoundsCheck.restore(in);
    int flags = in.u8();
    if (outOfBoundsEvents != null && (flags & BEEN_ABROAD) != 0) {
      outOfBoundsEvents.assumeReported();
    }
    fault = (flags & FAULTY) != 0 ? in.choice(Missing.Cause.values()) : null;
    if ((flags & LACKS_ACTIONS) != 0) {
      unreported.restore(in);
    }
    limits.restore(in);
    positionTracker.restore(tail, in);
    sealer.restore(tail, in);
  }
}
