package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state for one agent. Each durable event goes to the rules at once, so that no gap
 * holds up a Violation; and once the log before it is whole, to the checks that need order.
 */
final class AgentFold {
  private static final int MOST_EVENTS_PER_READ = 4096;

  /** Every place that an agent blocks repeats its gaps, so any more are named as one. */
  private static final int MOST_REPORTED_RANGES = 32;

  /** The room that events are decoded into. One for all of a thread's agents stays in cache. */
  private static final ThreadLocal<DecodedRun> RUNS = ThreadLocal.withInitial(DecodedRun::new);

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final List<Reducer> reducers;
  private final Track[] tracks;
  private final EventSource source;
  private final FoldSink sink;
  private final FoldedLog log = new FoldedLog();
  private final RangeSet windows = new RangeSet();
  private final NavigableMap<Long, Marker> waitingMarkers = new TreeMap<>();
  private final LimitsCheck limits;
  private final PositionTracker positionTracker;
  private final Sealer sealer;
  private final StrayCheck strayCheck;
  private final LatePieces late;
  private final FlightPath path;
  private final long countsFromMs;
  private final long leavesMs;
  private final boolean lost;
  private final List<Lookback> lookbacks = new ArrayList<>(0);
  private Missing.@Nullable Cause fault;
  private boolean unreported;

  @SuppressWarnings("UnusedVariable") // The compiler would drop reads that lead to nothing.
  private long prefetched;

  /**
   * Carried events were checked with their neighbours when they arrived, so they raise no breach
   * now.
   */
  private boolean skipping;

  AgentFold(
      Rulebook rulebook, int agent, List<Reducer> reducers, SquadEvents stored, FoldSink sink) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agent = agent;
    this.countsFromMs = mission.countsFromMs(agent);
    this.leavesMs = mission.service(agent).leavesMs();
    this.lost = mission.service(agent).lost();
    this.reducers = reducers;
    this.tracks = reducers.stream().map(reducer -> reducer.newTrack(agent)).toArray(Track[]::new);
    this.source = stored.source();
    this.late = new LatePieces(rulebook, agent, tracks, stored, sink);
    this.sink = sink;
    this.limits = new LimitsCheck(rulebook, agent, this::breached);
    this.positionTracker = new PositionTracker(rulebook, agent, sink);
    this.path = new FlightPath(mission, agent, countsFromMs, tracks);
    this.sealer = new Sealer(mission, agent, positionTracker);
    this.strayCheck = new StrayCheck(rulebook, agent, sealer);
  }

  FoldedLog log() {
    return log;
  }

  RangeSet windows() {
    return windows;
  }

  long markedEndMs() {
    return sealer.markedEndMs();
  }

  /** Folds the events that are not folded yet, from what {@link EventBatch#write} gives. */
  void fold(byte[] bytes, int offset, int length) {
    prefetch();
    long strayedBefore = strayCheck.lastSeq();
    long firstSeq = new ByteReader(bytes, offset, length).varint();
    // Urgent events go ahead of a backlog. Sealing them now spares the rest a second reading.
    boolean follows =
        firstSeq > sealer.nextSeq()
            && firstSeq - sealer.nextSeq() <= MOST_EVENTS_PER_READ
            && log.numbers().containsAll(sealer.nextSeq(), firstSeq - 1);
    for (long from = 0; follows && from < sealer.nextSeq() && sealer.nextSeq() < firstSeq; ) {
      from = sealer.nextSeq();
      catchUp(MOST_EVENTS_PER_READ);
    }

    DecodedRun run = RUNS.get();
    run.open(bytes, offset, length);
    while (run.hasMore()) {
      run.skipTo(log.numbers().nextAbsent(run.nextSeq()));
      if (run.hasMore()) {
        read(run, log.numbers().nextPresent(run.nextSeq()) - 1);
        foldNew(run);
      }
    }
    sealWaitingMarkers();
    if (strayCheck.lastSeq() > strayedBefore) {
      reportCoverage();
    }
  }

  /** Thousands of agents take turns, so this one's state has left the cache since its last. */
  private void prefetch() {
    long sum = log.prefetch() + sealer.prefetch() + limits.prefetch() + positionTracker.prefetch();
    for (Track track : tracks) {
      sum += track.prefetch();
    }
    prefetched =
        sum
            + waitingMarkers.size()
            + late.prefetch()
            + lookbacks.size()
            + path.agent()
            + strayCheck.lastSeq();
  }

  /**
   * Decodes the next run. An event outside the agent's service, or behind its marker, needs its own
   * checks and so is a run by itself.
   */
  private void read(DecodedRun run, long throughSeq) {
    long timeMs = run.nextTimeMs();
    boolean alone = timeMs < Math.max(countsFromMs, sealer.markedEndMs()) || timeMs >= leavesMs;
    Tolerance tolerance = mission.tolerance();
    run.read(
        throughSeq,
        alone || lost ? 0 : Math.min(leavesMs, mission.endOf(mission.windowOf(timeMs))),
        tolerance.isNone() ? Long.MAX_VALUE : tolerance.silenceMs());
  }

  /** Takes all up to the base as folded and sealed. Nothing after it may have been folded. */
  void skipTo(LogBase base) {
    ExpiredDoubt.raise(rulebook, base, sink);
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
    if (!base.carriedEvents().isEmpty()) {
      log.skipTo(base.carriedEvents().getLast());
    }
    windows.add(0, base.marker().window());
    sealer.skipTo(base);
    strayCheck.sealed(List.of());
    reportSealedStay();
    reportCoverage();
  }

  void fold(Marker marker) {
    prefetch();
    if (windows.contains(marker.window())) {
      return;
    }
    windows.add(marker.window(), marker.window());
    if (mission.endOf(marker.window()) > sealer.markedEndMs()) {
      waitingMarkers.put(marker.window(), marker);
      unreported = true;
      stayed(log.edge(marker.lastSeq()), mission.endOf(marker.window()));
      sealWaitingMarkers();
    }
  }

  /**
   * The agent gave two accounts, so nothing more of it is sealed. {@code seq} is 0 for a marker.
   */
  void twoAccounts(long seq) {
    if (fault != Missing.Cause.TWO_ACCOUNTS) {
      fault = Missing.Cause.TWO_ACCOUNTS;
      reportTwoAccounts(
          Math.min(mission.windowOf(sealer.markedEndMs()), mission.lastWindow()), seq);
      reportCoverage();
    }
  }

  /** Whether {@link #catchUp} or {@link #foldPast} has anything to do, or to try again. */
  boolean isBehind() {
    return log.numbers().contains(sealer.nextSeq())
        || sealer.unhashed() > 0
        || hasMarkerToSeal()
        || owesThePast()
        || owesTotals();
  }

  /** Reads back events that were folded beyond a gap that has closed, and returns how many. */
  int catchUp(int maxEvents) {
    long strayedBefore = strayCheck.lastSeq();
    long from = sealer.nextSeq();
    long whole = log.numbers().nextAbsent(from) - 1;
    long through = Math.min(whole, from + Math.min(maxEvents, MOST_EVENTS_PER_READ) - 1);
    int unhashed = sealer.unhashed();
    boolean hashed = sealer.rehash(source);
    EventBatch batch = through >= from && hashed ? source.read(agent, from, through) : null;
    if (batch != null) {
      DecodedRun run = RUNS.get();
      for (run.open(batch); run.hasMore(); ) {
        read(run, Long.MAX_VALUE);
        acceptInOrder(run);
      }
    }
    int recounted = owesTotals() ? late.recount() : 0;
    sealWaitingMarkers();
    if (strayCheck.lastSeq() > strayedBefore) {
      reportCoverage();
    }
    return recounted + (hashed ? unhashed : 0) + (batch == null ? 0 : batch.events().size());
  }

  /**
   * Carries state from an earlier version of the mission into this one.
   *
   * @throws MalformedException if it has folded what this version reads differently
   */
  void followFrom(int changeNumber) {
    EventView tail = log.tail();
    long markedMs =
        Math.max(sealer.markedEndMs(), windows.isEmpty() ? 0 : mission.endOf(windows.max()));
    long agreedUntilMs = mission.history().agreesWithUntilMs(changeNumber);
    if (tail != null && (tail.timeMs() >= agreedUntilMs || markedMs > agreedUntilMs)) {
      throw new MalformedException("it went on past a change of the mission that it did not know");
    }
    if (tail != null && rulebook.sinceMsOfPlacesAfter(changeNumber) != Mission.NO_END) {
      lookbacks.add(
          new Lookback(
              rulebook,
              agent,
              changeNumber,
              mission.changeNumber(),
              log.numbers().copy(),
              sealer.nextSeq() - 1,
              sink));
      // An agent that is off sends nothing more that would tell a new cell of it.
      reportSealedStay();
    }
  }

  boolean owesTotals() {
    return late.isOwed();
  }

  boolean owesThePast() {
    return !lookbacks.isEmpty();
  }

  /** Reads back some events for the places that changes have added, and returns how many. */
  int foldPast(int maxEvents) {
    if (lookbacks.isEmpty()) {
      return 0;
    }
    Lookback oldest = lookbacks.getFirst();
    int read =
        oldest.advance(
            Math.min(maxEvents, MOST_EVENTS_PER_READ), source, reducers, positionTracker);
    if (oldest.isDone()) {
      lookbacks.removeFirst();
      reportCoverage();
    }
    return read;
  }

  /** Tells the shards what it lacks now, if that has changed and it is not sealed through then. */
  void reportIfOverdue(long dueMs) {
    // An agent that has just come back on owes no marker for the time that it was off.
    if (unreported && markedEndMs() < dueMs && coverage().sealedThroughMs() < dueMs) {
      reportCoverage();
    }
  }

  void reportCoverage() {
    unreported = false;
    flush();
    sink.coverage(coverage());
  }

  private void flush() {
    for (Track track : tracks) {
      track.flush();
    }
  }

  Coverage coverage() {
    Boundary sealed = sealer.sealed();
    Marker held = waitingMarkers.isEmpty() ? null : waitingMarkers.lastEntry().getValue();
    return new Coverage(
        agent,
        sealer.markedEndMs(),
        fault == null ? sealed.offUntilMs() : 0,
        sealed.seq(),
        sealed.anchor(),
        receivedAfter(sealed.seq()),
        held == null ? 0 : mission.endOf(held.window()),
        held == null ? 0 : held.lastSeq(),
        strayCheck.lastSeq() > sealed.seq() ? strayCheck.lastSeq() : 0,
        fault,
        mission.changeNumber(),
        lookbacks.isEmpty() ? mission.changeNumber() : lookbacks.getFirst().afterChangeNumber());
  }

  private RangeSet receivedAfter(long sealedSeq) {
    RangeSet received = log.numbers().within(sealedSeq + 1, Long.MAX_VALUE);
    int last = received.rangeCount() - 1;
    if (last >= MOST_REPORTED_RANGES) {
      received.remove(received.first(MOST_REPORTED_RANGES - 1), received.first(last) - 1);
    }
    return received;
  }

  private void foldNew(DecodedRun run) {
    long lastSeq = run.last().seq();
    EventView before = log.edge(run.first().seq() - 1);
    EventView after = log.edge(lastSeq + 1);
    late.noteFolded(run);
    unreported = true;
    if (run.first().seq() == sealer.nextSeq() && sealer.isReadyFor(run, source)) {
      acceptInOrder(run);
    } else if (counts(run.first())) {
      for (int i = 0; i < run.size(); i++) {
        limits.inspect(run.get(i));
      }
      reportIfBehindMarker(run.first());
    }
    path.fold(run, before, after);
    if (counts(run.first())) {
      carryOver(before, run.first());
      for (Track track : tracks) {
        track.fold(run, ifCounted(before), ifCounted(after));
      }
    } else {
      carryOver(run.last(), after);
    }
    log.add(run);
    if (!waitingMarkers.isEmpty()) {
      for (Marker marker : waitingMarkers.descendingMap().values()) {
        if (marker.lastSeq() <= lastSeq) {
          stayed(marker.lastSeq() == lastSeq ? run.last() : null, mission.endOf(marker.window()));
          break;
        }
      }
    }
  }

  /** Folds the stay that an early event began, if the next event proves that it counts. */
  private void carryOver(@Nullable EventView early, @Nullable EventView next) {
    if (early != null && !counts(early) && next != null && next.timeMs() > countsFromMs) {
      Event carried = early.toEvent().carriedTo(countsFromMs);
      for (Rule rule : rulebook.rules()) {
        if (carried != null && rule.countsPresence()) {
          tracks[rule.index()].fold(DecodedRun.of(agent, carried), null, next);
        }
      }
    }
  }

  private @Nullable EventView ifCounted(@Nullable EventView event) {
    return event != null && counts(event) ? event : null;
  }

  private void acceptInOrder(DecodedRun run) {
    EventView first = run.first();
    sealer.accept(run);
    if (counts(first)) {
      limits.accept(run);
      // No marker of a retired agent proves its stays, so its next event can prove a long one.
      Event stayedAt = first.timeMs() >= leavesMs ? positionTracker.lastCountedFix() : null;
      if (stayedAt != null) {
        late.noteRuledOut(stayedAt, first.timeMs());
      }
      positionTracker.accept(run);
      reportIfBehindMarker(first);
    } else {
      limits.acceptEarly(first);
      positionTracker.accept(run);
    }
  }

  private void reportIfBehindMarker(EventView event) {
    if (event.timeMs() < sealer.markedEndMs()) {
      reportTwoAccounts(mission.windowOf(event.timeMs()), event.seq());
    }
    if (event.timeMs() < sealer.markedEndMs()
        || event.timeMs() >= leavesMs
        || (strayCheck.lastSeq() > 0 && lost)) {
      late.noteRuledOut(event.toEvent(), sealer.markedEndMs());
    }
  }

  private boolean counts(EventView event) {
    return event.timeMs() >= countsFromMs;
  }

  private boolean hasMarkerToSeal() {
    return !waitingMarkers.isEmpty()
        && !owesTotals()
        && fault != Missing.Cause.TWO_ACCOUNTS
        && waitingMarkers.firstEntry().getValue().lastSeq() < sealer.nextSeq();
  }

  private void sealWaitingMarkers() {
    boolean settledAny = false;
    while (hasMarkerToSeal() && sealer.rehash(source)) {
      Marker marker = waitingMarkers.pollFirstEntry().getValue();
      Sealer.Outcome outcome = sealer.seal(marker);
      fault = outcome == Sealer.Outcome.SEALED ? null : Missing.Cause.WRONG_DIGEST;
      if (outcome == Sealer.Outcome.EVENTS_BEHIND_IT) {
        reportTwoAccounts(marker.window(), marker.lastSeq() + 1);
      } else if (outcome == Sealer.Outcome.SEALED) {
        reportSealedStay();
      }
      settledAny = true;
    }
    if (settledAny) {
      strayCheck.sealed(log.edgesAfter(sealer.nextSeq() - 1));
      reportCoverage();
    }
  }

  private void reportSealedStay() {
    long untilMs = Math.max(sealer.markedEndMs(), sealer.sealed().offUntilMs());
    stayed(sealer.sealed().last(), untilMs);
    path.sealed(sealer.sealed().last(), Math.min(untilMs, leavesMs));
    positionTracker.sealed(sealer.sealed().seq(), sealer.markedEndMs(), untilMs);
  }

  private void stayed(@Nullable EventView last, long untilMs) {
    long inServiceMs = Math.min(untilMs, leavesMs);
    Event held = last == null ? null : last.toEvent().carriedTo(countsFromMs);
    if (held != null) {
      for (Track track : tracks) {
        track.stayed(held, inServiceMs);
      }
    }
  }

  private void reportTwoAccounts(long window, long seq) {
    List<EventRange> events = seq > 0 ? List.of(new EventRange(agent, seq, seq)) : List.of();
    sink.breach(new Breach(agent, window, Limit.TWO_ACCOUNTS, events));
  }

  private void breached(Breach breach, EventView event) {
    if (skipping) {
      return;
    }
    sink.breach(breach);
    strayCheck.breached(breach.limit(), event);
  }

  void write(ByteWriter out) {
    flush();
    log.write(out);
    windows.write(out);
    out.list(waitingMarkers.values(), Marker::write);
    strayCheck.write(out);
    out.bool(fault != null);
    if (fault != null) {
      out.choice(fault);
    }
    limits.write(out);
    positionTracker.write(log.tail(), out);
    sealer.write(log.tail(), out);
    out.list(lookbacks, Lookback::write);
    late.write(out);
  }

  void restore(ByteReader in, int version) {
    log.restore(in);
    windows.addAll(RangeSet.read(in));
    in.list(from -> Marker.read(agent, from))
        .forEach(marker -> waitingMarkers.put(marker.window(), marker));
    strayCheck.restore(in, version);
    fault = in.bool() ? in.choice(Missing.Cause.values()) : null;
    limits.restore(in, version);
    positionTracker.restore(log.tail(), in, version);
    sealer.restore(log.tail(), in);
    lookbacks.addAll(in.list(from -> Lookback.read(rulebook, agent, sink, from, version)));
    if (version > 2) {
      late.restore(in);
    }
  }
}
