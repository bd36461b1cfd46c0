package jigsaw.decide.facts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/** Judges one place's windows as facts arrive and windows begin, and finds each breach once. */
public final class BreachFinder {
  private static final int ASKED_AT_ONCE = 16;

  /** The latest windows get a request each, as a leader may have asked about them already. */
  private static final int LIVE_WINDOWS = 4;

  private Rule rule;
  private Mission mission;
  private final int place;
  private final PlaceState state;
  private final PlaceState.Span noteChange = this::noteChange;
  private long changedFromMs;

  /**
   * Windows that facts have changed since they were last judged. Some have not begun, and some wait
   * for their state to be read back.
   */
  private final RangeSet changed = new RangeSet();

  /** Windows found broken, including those whose events are still being gathered. */
  private final RangeSet broken = new RangeSet();

  /** By the last window of each. */
  private final NavigableMap<Long, PendingRequest> pendingRequests = new TreeMap<>();

  /**
   * Event responses that came with the facts of their totals. They are kept only until those are
   * judged.
   */
  private final List<EventResponse> early = new ArrayList<>(0);

  /** Settled windows that a lost agent's spool could still decide. */
  private final RangeSet reserved = new RangeSet();

  /** Windows that a release without an archive left unbroken. Their state may be gone. */
  private final RangeSet unbroken = new RangeSet();

  /** Windows of which such a release kept nothing. Only the ledger has their answer. */
  private final RangeSet abandoned = new RangeSet();

  private final GuestEvidence guests;

  private final long firstWindow;
  private long endWindow;

  /** Windows from this one on can be judged from memory. */
  private long residentFrom;

  /** Earlier windows are settled, and no honest agent that is awaited can add to them. */
  private long keptFrom;

  public BreachFinder(Rule rule, int place, FleetCoverage coverage) {
    this.rule = rule;
    this.mission = rule.mission();
    this.place = place;
    this.state = rule.summary().newPlaceState(place);
    this.firstWindow = Math.max(mission.firstWindow(), mission.windowOf(rule.span(place).fromMs()));
    this.endWindow = mission.windowOf(rule.span(place).toMs() - 1) + 1;
    this.keptFrom = firstWindow;
    this.guests = new GuestEvidence(coverage, state, pendingRequests);
  }

  public void follow(Rule next) {
    rule = next;
    mission = next.mission();
    endWindow = mission.windowOf(rule.span(place).toMs() - 1) + 1;
    state.follow(next);
  }

  public long firstWindow() {
    return firstWindow;
  }

  /** The window after the place's last. */
  public long endWindow() {
    return endWindow;
  }

  /** Whether an unseen piece of the suspect's could bear on {@code [fromMs, toMs)}. */
  public boolean mayCount(PlaceState.Suspect suspect, long fromMs, long toMs) {
    long sinceMs = Math.max(suspect.sinceMs(), fromMs - rule.lookbackMs());
    return !rule.narrowing().narrows(place)
        || !rule.possibleTimes(suspect.agent(), place, sinceMs, toMs - 1).isEmpty();
  }

  /** True only if they could break that window, and each later one, with no known piece. */
  public boolean couldBreakUnaided(List<PlaceState.Suspect> suspects, long window) {
    return !rule.narrowing().narrows(place)
        && rule.summary()
            .newPlaceState(place)
            .atRisk(mission.startOf(window), mission.endOf(window), suspects);
  }

  public PlaceState state() {
    return state;
  }

  /** Returns the first instant that the fact has changed, or {@link Long#MAX_VALUE}. */
  public long merge(Fact fact) {
    changedFromMs = Long.MAX_VALUE;
    state.merge(fact, noteChange);
    return changedFromMs;
  }

  private void noteChange(long fromMs, long throughMs) {
    if (fromMs <= throughMs) {
      changedFromMs = Math.min(changedFromMs, fromMs);
      long from = Math.max(firstWindow, mission.windowOf(fromMs));
      long last = mission.windowOf(Math.min(throughMs, rule.span(place).toMs() - 1));
      if (abandoned.intersects(from, last)) {
        changed.addAll(RangeSet.of(from, last).minus(abandoned));
      } else {
        changed.add(from, last);
      }
    }
  }

  /** Merges a fact that has been judged before. */
  public void archiveRead(Fact fact) {
    state.merge(fact, (_, _) -> {});
  }

  public void judgeAgain(RangeSet windows) {
    changed.addAll(
        windows
            .within(firstWindow, mission.windowOf(rule.span(place).toMs() - 1))
            .minus(abandoned));
  }

  /** The first window from the given one on that has changed since it was judged. */
  public long nextUnjudged(long window) {
    return changed.nextPresent(window);
  }

  /** Hands over the changed windows in {@code [from, to)}, to be judged once they are read back. */
  public RangeSet takeUnjudged(long from, long to) {
    RangeSet taken = changed.within(from, to - 1);
    changed.remove(from, to - 1);
    return taken;
  }

  /** Not a copy. */
  public RangeSet abandoned() {
    return abandoned;
  }

  /**
   * The ledger says that these abandoned windows are Clear, so what is left may contradict them.
   */
  public void regain(RangeSet clear) {
    for (int i = 0; i < clear.rangeCount(); i++) {
      abandoned.remove(clear.first(i), clear.last(i));
    }
    unbroken.addAll(clear);
    judgeAgain(clear);
  }

  public void accept(EventResponse eventResponse) {
    PendingRequest pendingRequest = pendingRequests.get(eventResponse.window());
    if (pendingRequest != null) {
      pendingRequest.accept(eventResponse);
    } else if (eventResponse.toMs() != EventResponse.AS_ASKED) {
      early.add(eventResponse);
    }
  }

  /** Takes a Violation that another region has shown here. */
  public void accept(ProvedViolation proof) {
    long from = Math.max(firstWindow, proof.fromWindow());
    long to = Math.min(endWindow, proof.toWindow());
    if (from < to) {
      adopt(from, to, false);
      guests.proofs.add(new ProvedRun(from, to, proof.events()));
      judgeAgain(RangeSet.of(from, to - 1).minus(broken));
    }
  }

  /** Those Violations, for a rule whose windows {@link #judge} does not take. */
  public ForeignProofs foreignProofs(long overdueTo) {
    guests.forgetProofs(broken, overdueTo);
    return guests.proofs;
  }

  /** Judges anew the windows from this one on, of which no record has been given. */
  public void retractFrom(long window) {
    changed.addAll(broken.within(window, Long.MAX_VALUE));
    broken.remove(window, Long.MAX_VALUE - 1);
  }

  /**
   * Another decider has given the answer of the windows {@code [from, to)}. A request that touches
   * them is dropped, and made again for those of its windows that are still not found broken.
   */
  public void adopt(long from, long to, boolean asBroken) {
    for (PendingRequest pending : List.copyOf(pendingRequests.tailMap(from).values())) {
      long last = pending.eventRequest().window();
      long first = pending.firstWindow();
      boolean answered = asBroken && from <= first && first < to;
      if ((answered && last < to) || (first < to && broken.containsAll(first, last))) {
        pendingRequests.remove(last);
        broken.remove(first, last);
        changed.add(first, last);
      } else if (answered) {
        // What the archive has as broken is never judged again, so its request must stay.
        pending.resumeAt(to);
      }
    }
    if (asBroken) {
      broken.add(from, to - 1);
      unbroken.remove(from, to - 1);
    }
  }

  /** Not a copy. */
  public RangeSet unbroken() {
    return unbroken;
  }

  /** Not a copy. */
  public RangeSet reserved() {
    return reserved;
  }

  /** The window after the last one that is found broken, or 0. */
  public long brokenTo() {
    return broken.isEmpty() ? 0 : broken.max() + 1;
  }

  /** The first window from the given one on that is broken and waits for its proof. */
  public long nextUnproved(long window) {
    Map.Entry<Long, PendingRequest> next = pendingRequests.ceilingEntry(window);
    return next == null ? Long.MAX_VALUE : Math.max(window, next.getValue().firstWindow());
  }

  /** The windows whose totals are reached, and that wait for the events. */
  public RangeSet unproved() {
    RangeSet windows = new RangeSet();
    pendingRequests.forEach((last, pending) -> windows.add(pending.firstWindow(), last));
    return windows;
  }

  /** The windows that are not known to be broken, and wait for the details of some events. */
  public RangeSet undecided() {
    RangeSet windows = new RangeSet();
    for (PendingRequest pending : pendingRequests.values()) {
      if (asksForDetails(pending)) {
        windows.add(pending.firstWindow(), pending.firstWindow());
      }
    }
    return windows;
  }

  private static boolean asksForDetails(PendingRequest pending) {
    return pending.eventRequest().asksForDetails();
  }

  /** Those of the windows that have been found unbroken. */
  public RangeSet withoutBroken(RangeSet windows) {
    RangeSet found = windows.minus(broken).minus(abandoned);
    return pendingRequests.isEmpty() ? found : found.minus(undecided());
  }

  public boolean isAnyBrokenBefore(long window) {
    return broken.nextPresent(0) < window;
  }

  public RangeSet takeBrokenBefore(long window) {
    RangeSet taken = broken.within(0, window - 1);
    broken.remove(0, window - 1);
    return taken;
  }

  public boolean isBroken(long window) {
    return broken.contains(window);
  }

  public @Nullable PendingRequest pendingRequest(long window) {
    return pendingRequests.get(window);
  }

  /** The first that holds up settling. See {@link #firstUnproved}. */
  public @Nullable PendingRequest firstPendingRequest() {
    Map.Entry<Long, PendingRequest> first = pendingRequests.ceilingEntry(keptFrom);
    return first == null ? null : first.getValue();
  }

  public Collection<PendingRequest> pendingRequests() {
    return pendingRequests.values();
  }

  /** The oldest, which hold up settling, the latest, which are live, and some others by turns. */
  public Stream<PendingRequest> pendingRequestsInTurn(long turn) {
    int count = pendingRequests.size();
    if (count <= 3 * ASKED_AT_ONCE) {
      return pendingRequests.values().stream();
    }
    return Stream.of(
            pendingRequests.reversed().values().stream(),
            pendingRequests.values().stream(),
            pendingRequests.values().stream().skip(Math.floorMod(turn * ASKED_AT_ONCE, count)))
        .flatMap(some -> some.limit(ASKED_AT_ONCE));
  }

  /** The first window that is broken but not yet proved, and so can be neither Clear nor shown. */
  public long firstUnproved() {
    // A dropped window's events may expire before they are named, which must hold up no later one.
    return nextUnproved(keptFrom);
  }

  /**
   * The new proofs, in order: of the windows in memory before {@code limit}, and of those that have
   * just been read back.
   *
   * @param overdueTo earlier windows wait no longer for events that have expired
   * @param atHandTo gives the end of the settled windows, from one on, whose records can be made
   *     now
   */
  public List<ProvedRun> judge(
      long limit,
      ArchivedPages.@Nullable Results readBack,
      long settledTo,
      long overdueTo,
      LongUnaryOperator atHandTo) {
    guests.forgetProofs(broken, overdueTo);
    if (pendingRequests.isEmpty()
        && readBack == null
        && changed.nextPresent(residentFrom) >= limit) {
      early.clear();
      return List.of();
    }
    NavigableMap<Long, ProvedRun> proved = new TreeMap<>();
    RangeSet due = takeUnjudged(residentFrom, limit);
    if (readBack != null) {
      RangeSet asked = readBack.slice().judged();
      due.addAll(asked.within(0, limit - 1).minus(readBack.broken()));
      changed.addAll(asked.within(limit, Long.MAX_VALUE));
      guests.forgetProofs(readBack.broken(), overdueTo);
    }
    for (long from = due.nextPresent(0), to; from < limit; from = due.nextPresent(to)) {
      if (broken.contains(from)) {
        to = broken.nextAbsent(from);
        continue;
      }
      long end = Math.min(limit, Math.min(due.nextAbsent(from), broken.nextPresent(from)));
      end = Math.min(end, guests.proofs.nextChange(from));
      PlaceState.Finding shown = guests.proofs.at(from);
      // The events of settled windows decide who is blamed, so no later ones may join them.
      PlaceState.Run run =
          shown != null
              ? new PlaceState.Run(shown, end)
              : state.judgeFrom(from, from < settledTo ? Math.min(end, settledTo) : end);
      PlaceState.Finding finding = run.finding();
      pendingRequests.subMap(from, run.to()).values().removeIf(BreachFinder::asksForDetails);
      if (finding instanceof PlaceState.Undecided(EventRequest details)) {
        pendingRequests.put(from, new PendingRequest(details));
        to = from + 1;
        continue;
      }
      to =
          finding instanceof PlaceState.Counted(EventRequest eventRequest)
              ? request(eventRequest, Math.min(end, limit - LIVE_WINDOWS), settledTo)
              : run.to();
      if (finding != null) {
        broken.add(from, to - 1);
        unbroken.remove(from, to - 1);
      }
      if (finding instanceof PlaceState.Proved(List<EventRange> events)) {
        proved.put(from, new ProvedRun(from, to, events));
      }
    }
    guests.forgetProofs(broken, overdueTo);
    for (EventResponse eventResponse : early) {
      if (pendingRequests.containsKey(eventResponse.window())) {
        accept(eventResponse);
      }
    }
    early.clear();
    for (Iterator<PendingRequest> all = pendingRequests.values().iterator(); all.hasNext(); ) {
      PendingRequest pending = all.next();
      if (asksForDetails(pending)) {
        continue;
      }
      long from = pending.firstWindow();
      long last = pending.eventRequest().window();
      List<EventRange> events =
          last >= settledTo && last < overdueTo
              ? pending.proof(rule.bound(place).breaksAt(), true)
              : proofOf(pending, settledTo);
      long provedTo = last + 1;
      if (events == null
          && guests.proofs.at(from) instanceof PlaceState.Proved(List<EventRange> shown)) {
        events = shown;
        provedTo = Math.min(provedTo, guests.proofs.nextChange(from));
      }
      if (events != null) {
        long to = from >= settledTo ? provedTo : Math.min(provedTo, atHandTo.applyAsLong(from));
        if (to > from) {
          proved.put(from, new ProvedRun(from, to, events));
          pending.resumeAt(to);
        }
        if (to > last) {
          all.remove();
        }
      }
    }
    guests.spares.retain(pendingRequests.keySet());
    if (readBack != null) {
      guests.noteSpares(readBack.slice().judged());
    }
    return Proofs.joined(proved.values(), settledTo);
  }

  public List<EventResponse> delegatesAnswersTo(EventRequest request) {
    return guests.delegatesAnswersTo(mission, request);
  }

  /** See {@link PlaceState#requestWithout}. */
  public @Nullable EventRequest requestWithout(long window, List<Integer> squads) {
    return window >= residentFrom
        ? state.requestWithout(window, squads)
        : guests.spares.without(window, squads);
  }

  /** Opens a request for a run of windows that ends by {@code end}, and returns where it ends. */
  private long request(EventRequest ofFirst, long end, long settledTo) {
    long first = ofFirst.window();
    long alikeTo =
        first >= settledTo
            ? end
            : Math.min(
                settledTo,
                reserved.contains(first)
                    ? reserved.nextAbsent(first)
                    : reserved.nextPresent(first));
    // A guest may be cut off. Each window must then be free to find a lookback that does without
    // it.
    EventRequest ofRun =
        guests.areAskedBy(ofFirst) ? ofFirst : state.widened(ofFirst, Math.min(end, alikeTo));
    PendingRequest pending = new PendingRequest(ofRun, first, ofRun.window() > first);
    delegatesAnswersTo(ofRun).forEach(pending::accept);
    pendingRequests.put(ofRun.window(), pending);
    return ofRun.window() + 1;
  }

  /** Judges the changed windows before the limit. False at the first that needs {@link #judge}. */
  public boolean staysUnbroken(long limit) {
    if (!guests.proofs.isEmpty() || (!pendingRequests.isEmpty() && !undecided().isEmpty())) {
      return false;
    }
    for (long window = changed.nextPresent(0); window < limit; window = changed.nextPresent(0)) {
      if (window < residentFrom) {
        return false;
      }
      long end = Math.min(limit, changed.nextAbsent(window));
      PlaceState.Run run =
          broken.contains(window)
              ? new PlaceState.Run(null, Math.min(end, broken.nextAbsent(window)))
              : state.judgeFrom(window, end);
      if (run.finding() != null) {
        return false;
      }
      changed.remove(window, run.to() - 1);
    }
    return true;
  }

  /** The first window whose proof is gathered, and waits only for an archive read. */
  public long firstGathered(long settledTo) {
    for (Map.Entry<Long, PendingRequest> entry : pendingRequests.headMap(settledTo).entrySet()) {
      if (proofOf(entry.getValue(), settledTo) != null
          || guests.proofs.at(entry.getValue().firstWindow()) != null) {
        return entry.getValue().firstWindow();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Where evidence was free to expire, the totals are the proof, with the events that remain. */
  private @Nullable List<EventRange> proofOf(PendingRequest pendingRequest, long settledTo) {
    long window = pendingRequest.eventRequest().window();
    return pendingRequest.proof(
        rule.bound(place).breaksAt(),
        window < settledTo && !reserved.intersects(pendingRequest.firstWindow(), window));
  }

  public void keepFrom(long window) {
    keptFrom = Math.max(keptFrom, Math.min(window, firstUnproved()));
  }

  /** The windows at whose start the evidence that is needed begins or ends. */
  public RangeSet cuts() {
    RangeSet cuts = RangeSet.of(keptFrom, keptFrom);
    for (int i = 0; i < reserved.rangeCount(); i++) {
      cuts.add(reserved.first(i), reserved.first(i));
      cuts.add(reserved.last(i) + 1, reserved.last(i) + 1);
    }
    return cuts;
  }

  /** Drops from memory the state before the window, but for what lies across a cut. */
  public void dropBefore(long window, RangeSet cuts) {
    guests.noteSpares(RangeSet.of(residentFrom, window - 1));
    residentFrom = window;
    for (long from = 0, to; from < window; from = to) {
      to = Math.min(window, cuts.nextPresent(from + 1));
      state.forget(mission.startOf(from), mission.startOf(to));
    }
  }

  public long residentFrom() {
    return residentFrom;
  }

  /**
   * Adds the evidence of every window that may still be judged.
   *
   * @param nearby takes the times from which it needs all that was done in reach of the place
   */
  public void addNeeds(NeededEvidence needs, LongConsumer nearby) {
    PlaceNeeds own = new PlaceNeeds(rule, place, state, needs);
    own.keep(reserved);
    if (changed.nextPresent(0) < residentFrom) {
      nearby.accept(0);
    }
    pendingRequests.values().forEach(open -> nearby.accept(open.eventRequest().fromMs()));
    own.holdFrom(keptFrom, nearby);
  }

  public long keptFrom() {
    return keptFrom;
  }

  /**
   * Until the cluster is finalized, release 0.7.0 may go on from this state. With no tolerance it
   * settles a window as Clear if that is judged and not broken, even if a promise breaks it. So the
   * unsettled windows on which a promise bears are saved as still to be judged.
   */
  public void write(ByteWriter out, long settledTo) {
    state.write(out.varint(keptFrom));
    RangeSet unjudged = changed;
    if (!FormatChange.PARKED_CAUSE.isInUse()
        && mission.tolerance().isNone()
        && state.shortfall() == null) {
      unjudged = withoutBroken(state.nearMisses().promisedWindows(settledTo, endWindow));
      unjudged.addAll(changed);
    }
    unjudged.write(out);
    broken.write(out);
    reserved.write(out);
    unbroken.write(out);
    abandoned.write(out.varint(residentFrom));
    out.list(pendingRequests.values(), PendingRequest::write);
    guests.write(mission, out);
  }

  public void restore(ByteReader in) {
    keptFrom = in.varint();
    state.restore(in);
    changed.addAll(RangeSet.read(in));
    broken.addAll(RangeSet.read(in));
    reserved.addAll(RangeSet.read(in));
    unbroken.addAll(RangeSet.read(in));
    residentFrom = in.varint();
    abandoned.addAll(RangeSet.read(in));
    in.list(PendingRequest::read)
        .forEach(pending -> pendingRequests.put(pending.eventRequest().window(), pending));
    guests.restore(mission, in);
  }
}
