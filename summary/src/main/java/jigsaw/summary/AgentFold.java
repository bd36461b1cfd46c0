package jigsaw.summary;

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
import jigsaw.core.report.Coverage;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import jigsaw.summary.doubts.ExpiredDoubt;
import jigsaw.summary.late.LateEmissions;
import jigsaw.summary.late.LatePieces;
import jigsaw.summary.late.NamingCollects;
import jigsaw.summary.late.SquadEvents;
import jigsaw.summary.region.OutOfBoundsEvents;
import jigsaw.summary.seal.Boundary;
import jigsaw.summary.seal.OutOfBoundsCheck;
import jigsaw.summary.seal.Sealer;
import jigsaw.summary.seal.TrustedMarkers;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state for one agent. Each durable event goes to the rules at once, so that no gap
 * holds up a Violation; and once the log before it is whole, to the checks that need order.
 */
final class AgentFold {
  private static final int MOST_EVENTS_PER_READ = 4096;

  /** The room that events are decoded into. One for all of a thread's agents stays in cache. */
  private static final ThreadLocal<DecodedRun> RUNS = ThreadLocal.withInitial(DecodedRun::new);

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final List<Reducer> reducers;
  private final AgentTracks tracks;
  private final EventSource source;
  private final TrustedMarkers trusted;
  private final FoldSink sink;
  private final FoldedLog log = new FoldedLog();
  private final RangeSet windows = new RangeSet();
  private final NavigableMap<Long, Marker> waitingMarkers = new TreeMap<>();
  private final OrderedChecks checks;
  private final Sealer sealer;
  private final OutOfBoundsCheck outOfBoundsCheck;
  private final LatePieces late;
  private final NamingCollects naming;
  private final List<Lookback> lookbacks = new ArrayList<>(0);
  private boolean unreported;

  /** Whether the next events in order must wait for a later version of the mission. */
  private boolean awaitsSite;

  /** The end of its service by the version of the mission that it was restored from. */
  private long savedLeavesMs = Mission.NO_END;

  @SuppressWarnings("UnusedVariable") // The compiler would drop reads that lead to nothing.
  private long prefetched;

  AgentFold(
      Rulebook rulebook,
      int agent,
      List<Reducer> reducers,
      SquadEvents stored,
      TrustedMarkers trusted,
      FoldSink sink) {
    this.trusted = trusted;
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agent = agent;
    this.reducers = reducers;
    this.source = stored.source();
    this.sink = sink;
    Track[] byRule = reducers.stream().map(rule -> rule.newTrack(agent)).toArray(Track[]::new);
    this.tracks = new AgentTracks(rulebook, agent, byRule);
    this.late = new LatePieces(rulebook, agent, byRule, stored, sink);
    this.naming = new NamingCollects(rulebook, agent, reducers, late);
    this.checks = new OrderedChecks(rulebook, agent, late, source, sink);
    this.sealer = checks.sealer;
    this.outOfBoundsCheck = checks.outOfBoundsCheck;
  }

  FoldedLog log() {
    return log;
  }

  LateEmissions lateEmissions() {
    return late.emissions;
  }

  RangeSet windows() {
    return windows;
  }

  long markedEndMs() {
    return sealer.markedEndMs();
  }

  /** See {@link Coverage#owesFromMs}. */
  long owesFromMs() {
    return mission.service(agent).standDowns().isEmpty()
        ? markedEndMs()
        : coverage().owesFromMs(mission);
  }

  /** Folds the events that are not folded yet, from what {@link EventBatch#write} gives. */
  void fold(byte[] bytes, int offset, int length) {
    prefetch();
    long strayedBefore = outOfBoundsCheck.lastSeq();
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
        checks.read(run, log.numbers().nextPresent(run.nextSeq()) - 1);
        foldNew(run);
      }
    }
    sealWaitingMarkers();
    if (outOfBoundsCheck.lastSeq() > strayedBefore) {
      reportCoverage();
    }
  }

  /** Thousands of agents take turns, so this one's state has left the cache since its last. */
  private void prefetch() {
    prefetched =
        log.prefetch()
            + checks.prefetch()
            + tracks.prefetch()
            + late.prefetch()
            + waitingMarkers.size()
            + lookbacks.size();
  }

  /** Takes all up to the base as folded and sealed. Nothing after it may have been folded. */
  void skipTo(LogBase base) {
    ExpiredDoubt.raise(rulebook, base, sink);
    checks.skipTo(base);
    if (!base.carriedEvents().isEmpty()) {
      log.skipTo(base.carriedEvents().getLast());
    }
    windows.add(0, base.marker().window());
    reportSealedStay();
    reportCoverage();
  }

  void fold(Marker marker) {
    prefetch();
    if (windows.contains(marker.window())) {
      if (mission.endOf(marker.window()) == markedEndMs()
          && mission.history().revocations().containsKey(agent)) {
        // A good key may now have signed it, and the coverage would then count.
        reportSealedStay();
      }
      return;
    }
    windows.add(marker.window(), marker.window());
    if (mission.endOf(marker.window()) > sealer.markedEndMs()) {
      waitingMarkers.put(marker.window(), marker);
      unreported = true;
      reportStayBeyondGap(log.edge(marker.lastSeq()), marker);
      sealWaitingMarkers();
    }
  }

  /**
   * The agent gave two accounts, so nothing more of it is sealed. {@code seq} is 0 for a marker.
   */
  void twoAccounts(long seq) {
    if (checks.fault() != Missing.Cause.TWO_ACCOUNTS) {
      checks.twoAccounts(seq);
      reportCoverage();
    }
  }

  /** Whether {@link #catchUp} or {@link #foldPast} has anything to do, or to try again. */
  boolean isBehind() {
    return (log.numbers().contains(sealer.nextSeq()) && !awaitsSite)
        || sealer.unhashed() > 0
        || hasMarkerToSeal()
        || owesThePast()
        || owesTotals();
  }

  /** Reads back events that were folded beyond a gap that has closed, and returns how many. */
  int catchUp(int maxEvents) {
    long strayedBefore = outOfBoundsCheck.lastSeq();
    long from = sealer.nextSeq();
    long whole = awaitsSite ? 0 : log.numbers().nextAbsent(from) - 1;
    long through = Math.min(whole, from + Math.min(maxEvents, MOST_EVENTS_PER_READ) - 1);
    int unhashed = sealer.unhashed();
    boolean hashed = sealer.rehash(source);
    EventBatch batch = through >= from && hashed ? source.readAtHand(agent, from, through) : null;
    if (batch != null) {
      DecodedRun run = RUNS.get();
      for (run.open(batch); run.hasMore() && !awaitsSite; ) {
        checks.read(run, Long.MAX_VALUE);
        naming.foldAgain(run);
        awaitsSite = naming.isAnyAwaitedIn(run);
        if (!awaitsSite) {
          acceptInOrder(run);
        }
      }
    }
    int recounted = owesTotals() ? late.recount() : 0;
    sealWaitingMarkers();
    if (outOfBoundsCheck.lastSeq() > strayedBefore) {
      reportCoverage();
    }
    return recounted + (hashed ? unhashed : 0) + (batch == null ? 0 : batch.events().size());
  }

  /**
   * Carries state from an earlier version of the mission into this one.
   *
   * @throws MalformedException if it has folded what this version reads differently
   */
  void followFrom(int changeNumber, int ruleCount) {
    EventView tail = log.tail();
    long markedMs =
        Math.max(sealer.markedEndMs(), windows.isEmpty() ? 0 : mission.endOf(windows.max()));
    long agreedUntilMs = mission.history().agreesWithUntilMs(changeNumber);
    if (tail != null && (checks.times.latestMs() >= agreedUntilMs || markedMs > agreedUntilMs)) {
      throw new MalformedException("it went on past a change of the mission that it did not know");
    }
    long leavesMs = mission.service(agent).leavesMs();
    boolean amended =
        mission.rosterHistory(agent).amendedMs() >= agreedUntilMs
            || mission.service(agent).standDowns().changeFrom(agreedUntilMs);
    boolean blind = amended && checks.positionTracker.isBlindAt(agreedUntilMs);
    long sinceMs =
        isFarFromAllPlacesAfter(changeNumber)
            ? Mission.NO_END
            : rulebook.sinceMsOfPlacesAfter(changeNumber);
    int firstNewRule = checks.mayHaveBeenAbroad() ? ruleCount : reducers.size();
    sinceMs = Math.min(sinceMs, OutOfBoundsEvents.sinceMs(rulebook, firstNewRule, agreedUntilMs));
    if (blind) {
      sinceMs = Math.min(sinceMs, agreedUntilMs);
    }
    if (leavesMs < savedLeavesMs && leavesMs <= checks.times.latestMs()) {
      sinceMs = Math.min(sinceMs, leavesMs);
    }
    if (tail != null && sinceMs != Mission.NO_END) {
      lookbacks.add(
          new Lookback(
              rulebook,
              agent,
              new Lookback.Task(changeNumber, mission.changeNumber(), sinceMs, blind),
              firstNewRule,
              log.numbers().copy(),
              sealer.nextSeq() - 1,
              sink));
    }
    if (tail != null && (amended || sinceMs != Mission.NO_END)) {
      // An agent that is off sends nothing more that would tell a new cell of it.
      reportSealedStay();
      checks.noteSealedStayAbroad();
    }
  }

  /**
   * A region fetches each place that one out-of-bounds agent visits, for which no other log need be
   * read again.
   */
  private boolean isFarFromAllPlacesAfter(int changeNumber) {
    return !checks.mayHaveBeenAbroad()
        && log.numbers().max() < sealer.nextSeq()
        && CopiedPlaces.areAllBeyond(rulebook, changeNumber, agent);
  }

  /** A blind has yet to be held against new limits. A seal would let Clears overtake that. */
  private boolean owesDoubts() {
    return !lookbacks.isEmpty()
        && lookbacks.stream().anyMatch(lookback -> lookback.task().ofBlind());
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
    int read = oldest.advance(Math.min(maxEvents, MOST_EVENTS_PER_READ), source, reducers, checks);
    if (oldest.isDone()) {
      lookbacks.removeFirst();
      sealWaitingMarkers();
      reportCoverage();
    }
    return read;
  }

  /** Tells the shards what it lacks now, if that has changed and it is not sealed through then. */
  void reportIfOverdue(long dueMs) {
    checks.noteSilence(dueMs);
    // An agent that has just come back on owes no marker for the time that it was off.
    if (unreported && markedEndMs() < dueMs && coverage().sealedThroughMs() < dueMs) {
      reportCoverage();
    }
  }

  boolean hasSealedOff() {
    return sealer.offUntilMs() > markedEndMs();
  }

  /**
   * Each seal prolongs the doubt of a lost position. No window waits for one while a sealed off
   * lasts, so there the clock has to do it.
   */
  void prolongDoubtWithinOff(long nowMs) {
    long exemptMs = Math.min(sealer.offUntilMs(), mission.service(agent).leavesMs());
    // One window at a time, so that an early return leaves the rest of the off undoubted.
    long windowEndMs = mission.endOf(Math.min(mission.windowOf(nowMs), mission.lastWindow()));
    checks.positionTracker.prolongUnplacedUntil(Math.min(exemptMs, windowEndMs));
  }

  void reportCoverage() {
    unreported = false;
    tracks.flush();
    sink.coverage(coverage());
  }

  Coverage coverage() {
    Boundary sealed = sealer.sealed();
    Marker held = waitingMarkers.isEmpty() ? null : waitingMarkers.lastEntry().getValue();
    return new Coverage(
        agent,
        sealer.markedEndMs(),
        checks.fault() == null ? sealer.offUntilMs() : 0,
        sealed.seq(),
        sealer.anchor(),
        Coverage.abridged(log.numbers().within(sealed.seq() + 1, Long.MAX_VALUE)),
        held == null ? 0 : mission.endOf(held.window()),
        held == null ? 0 : held.lastSeq(),
        outOfBoundsCheck.lastSeq(),
        checks.fault(),
        mission.changeNumber(),
        lookbacks.isEmpty()
            ? mission.changeNumber()
            : lookbacks.getFirst().task().afterChangeNumber(),
        sealed.disproof());
  }

  private void foldNew(DecodedRun run) {
    long lastSeq = run.last().seq();
    EventView before = log.edge(run.first().seq() - 1);
    EventView after = log.edge(lastSeq + 1);
    late.noteFolded(run);
    checks.times.folded(run);
    unreported = true;
    if (run.first().seq() == sealer.nextSeq()
        && !naming.isAnyAwaitedIn(run)
        && sealer.isReadyFor(run, source)) {
      acceptInOrder(run);
    } else {
      checks.inspect(run);
    }
    tracks.fold(run, before, after);
    if (run.late() != null) {
      late.fold(run.late(), run.first().timeMs());
    } else if (LatePieces.isEarly(rulebook, agent, run.first())) {
      late.foldEarly(run.first().toEvent());
    }
    log.add(run);
    if (!waitingMarkers.isEmpty()) {
      for (Marker marker : waitingMarkers.descendingMap().values()) {
        if (marker.lastSeq() <= lastSeq) {
          reportStayBeyondGap(marker.lastSeq() == lastSeq ? run.last() : null, marker);
          break;
        }
      }
    }
  }

  private void acceptInOrder(DecodedRun run) {
    Event fix = checks.positionTracker.fixCarriedThrough(run.first().seq() - 1);
    if (fix != null) {
      tracks.bridge(fix, run.first());
    }
    checks.accept(run);
  }

  /** No gap holds up a Violation. With none, the digest can be compared, and that comes first. */
  private void reportStayBeyondGap(@Nullable EventView last, Marker marker) {
    if (last != null && !log.numbers().containsAll(1, last.seq())) {
      tracks.stayed(last, trusted.promise(agent, mission.endOf(marker.window()), 0));
    }
  }

  private boolean hasMarkerToSeal() {
    return !waitingMarkers.isEmpty()
        && !owesTotals()
        && !owesDoubts()
        && checks.fault() != Missing.Cause.TWO_ACCOUNTS
        && waitingMarkers.firstEntry().getValue().lastSeq() < sealer.nextSeq();
  }

  private void sealWaitingMarkers() {
    boolean settledAny = false;
    while (hasMarkerToSeal() && sealer.rehash(source)) {
      if (checks.seal(waitingMarkers.pollFirstEntry().getValue())) {
        reportSealedStay();
      }
      settledAny = true;
    }
    long strayedBefore = outOfBoundsCheck.lastSeq();
    if (!waitingMarkers.isEmpty()) {
      outOfBoundsCheck.await(waitingMarkers.values());
    }
    if (settledAny) {
      outOfBoundsCheck.sealed(log.edgesAfter(sealer.nextSeq() - 1));
    }
    if (settledAny || outOfBoundsCheck.lastSeq() > strayedBefore) {
      reportCoverage();
    }
  }

  private void reportSealedStay() {
    Boundary sealed = sealer.sealed();
    // Once the next event is known, it says how long an off lasted.
    long offUntilMs = log.numbers().contains(sealed.seq() + 1) ? 0 : sealer.offUntilMs();
    long untilMs = Math.max(markedEndMs(), offUntilMs);
    Event fix = checks.positionTracker.fixCarriedThrough(sealed.seq());
    Event last = fix == null ? sealed.last() : fix.stamped(sealed.seq(), fix.timeMs());
    tracks.sealed(last, trusted.promise(agent, markedEndMs(), offUntilMs), untilMs);
    checks.positionTracker.sealed(
        sealed.seq(), markedEndMs(), Math.max(markedEndMs(), sealer.offUntilMs()));
  }

  void write(ByteWriter out) {
    tracks.flush();
    log.write(out);
    windows.write(out);
    out.list(waitingMarkers.values(), Marker::write);
    checks.write(log.tail(), out);
    out.list(lookbacks, Lookback::write);
    late.write(out);
    checks.times.write(out.varint(mission.service(agent).leavesMs()));
    late.emissions.write(out);
  }

  void restore(ByteReader in) {
    log.restore(in);
    windows.addAll(RangeSet.read(in));
    in.list(from -> Marker.read(agent, from))
        .forEach(marker -> waitingMarkers.put(marker.window(), marker));
    checks.restore(log.tail(), in);
    lookbacks.addAll(in.list(from -> Lookback.read(rulebook, agent, sink, from)));
    late.restore(in);
    savedLeavesMs = in.varint();
    checks.times.restore(in);
    late.emissions.restore(in);
  }
}
