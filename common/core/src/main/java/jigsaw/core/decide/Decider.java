package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.geo.Box;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.retain.NeededEvidence;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One shard's decisions. Deterministic: the same calls give the same records, also across {@link
 * #write} and {@link #restore}. Queries change no later record.
 */
public final class Decider {
  /** Of the saved state, and of the way in which input is decided. */
  public static final int VERSION = 4;

  /** A squad is asked for its agents' own entries so many windows before they can matter. */
  private static final int NEAR_LEAD_WINDOWS = 3;

  /** While a backlog is replayed, state is dropped this often, and not only as a window ends. */
  private static final int BACKLOG_WINDOWS = 16;

  private final Mission mission;
  private final FleetCoverage coverage;
  private final List<Box> shardArea;
  private final LimitsDecider limits;
  private final PlaceDeciders placeDeciders;
  private WindowProgress now;
  private int decidesAs = VERSION;

  /** Nothing is decided from this window on, while a change of the mission may be on its way. */
  private long fenceWindow = Long.MAX_VALUE;

  private long shownTo;

  private final WorkQueue workQueue;
  private long keptFrom;

  private final BitSet foreseen = new BitSet();
  private final BitSet pendingRequest = new BitSet();

  /** The place deciders that wait for a recall, longest first. The order decides nothing. */
  private final Set<Integer> recalling = new LinkedHashSet<>();

  private final Archive archive;

  /** Whether the archive is part of the saved state. */
  private final boolean savesArchive;

  private final Hints hints;

  /** One that keeps its archive in memory, and saves it with its state. */
  public Decider(Rulebook rulebook, Ownership ownership) {
    this(rulebook, ownership, new MemoryArchive(), true);
  }

  /** The archive is not saved with it. Unless it is in memory, answer {@link #recalls} from it. */
  public Decider(Rulebook rulebook, Ownership ownership, Archive archive) {
    this(rulebook, ownership, archive, false);
  }

  private Decider(Rulebook rulebook, Ownership ownership, Archive archive, boolean savesArchive) {
    this.archive = archive;
    this.savesArchive = savesArchive;
    mission = rulebook.mission();
    coverage = new FleetCoverage(rulebook);
    shardArea = ShardArea.of(rulebook, ownership);
    limits = new LimitsDecider(mission, ownership);
    placeDeciders = new PlaceDeciders(rulebook, ownership, coverage, archive);
    hints = new Hints(rulebook, placeDeciders.all());
    workQueue = new WorkQueue(placeDeciders.all().size(), rulebook.roster().squadCount());
    now = WindowProgress.at(mission, -1);
    shownTo = now.begun();
  }

  /**
   * Decides from here on as that version did. An old log's records have been shown, so its replay
   * must give the same ones, right or wrong.
   */
  public void decideAs(int version) {
    if (version != decidesAs) {
      decidesAs = version;
      placeDeciders.allToChange().forEach(placeDecider -> placeDecider.decideAs(version));
      trimStays();
    }
  }

  /** Takes a stream's next report. Each stream's reports must come in order, with none left out. */
  public void accept(long stream, Report report) {
    report.breaches().forEach(limits::accept);
    for (Doubt doubt : report.doubts()) {
      if (doubt.isOfKnownPiece()) {
        question(doubt);
      } else {
        placeDeciders.accept(doubt, limitsDuring(doubt));
      }
    }
    report.facts().forEach(placeDeciders::accept);
    for (Coverage entry : report.coverage()) {
      coverage.accept(stream, entry);
    }
    for (Outline outline : report.outlines()) {
      coverage.accept(stream, outline);
    }
  }

  private AgentSpec limitsDuring(Doubt doubt) {
    RosterHistory rosterHistory = mission.rosterHistory(doubt.agent());
    return decidesAs < 3
        ? rosterHistory.latest()
        : rosterHistory.loosestSince(doubt.fromMs(), doubt.anchor());
  }

  /** Every tier still has the state of the latest windows, so a piece there is simply added. */
  private void question(Doubt piece) {
    Fix at = piece.anchor();
    if (at != null && mission.windowOf(piece.fromMs()) < now.begun() - Rulebook.SPARE_WINDOWS) {
      placeDeciders.question(piece, at);
    }
  }

  /** Forgets the stream's coverage. Its facts stay. */
  public void closeStream(long stream) {
    coverage.closeStream(stream);
  }

  public void accept(EventResponse eventResponse) {
    placeDeciders.accept(eventResponse);
  }

  /** Takes a part of the answer to a recall. One that is repeated or out of order is ignored. */
  public void accept(Recall.Part part) {
    placeDeciders.accept(part);
    recalling.remove(placeDeciders.numberOf(part.rule(), part.place()));
  }

  public boolean hasRecalls() {
    return !recalling.isEmpty();
  }

  /** What places wait to have read from the archive, longest first. */
  public Stream<Recall> recalls() {
    return recalling.stream().flatMap(i -> Stream.ofNullable(placeDeciders.get(i).recall()));
  }

  /**
   * The Violations that were proved ahead of the windows that have begun by now. This is the quick
   * first step of {@link #decide}, for a caller that wants to show them before the rest is done.
   */
  public List<Verdict> begin(long nowMs) {
    long begun = WindowProgress.at(mission, Math.max(nowMs, now.nowMs())).begun();
    List<Verdict> records = new ArrayList<>();
    if (begun > shownTo && now.foreseen() > shownTo) {
      foreseen.stream().forEach(i -> placeDeciders.get(i).begin(shownTo, records));
      foreseen.clear();
    }
    shownTo = begun;
    return records;
  }

  /**
   * Does some of the work for the next {@link #begin} early. Like a query, it changes no record.
   *
   * @return whether it stopped at {@code maxPlaces} and should be called again
   */
  public boolean prepare(int maxPlaces) {
    int left = now.foreseen() > shownTo ? maxPlaces : -1;
    for (int i = foreseen.nextSetBit(0); i >= 0 && left > 0; i = foreseen.nextSetBit(i + 1)) {
      left -= placeDeciders.get(i).prepare(shownTo) ? 1 : 0;
    }
    return left == 0;
  }

  /** The feed's next records, in order. A time earlier than one given before counts as that one. */
  public List<Verdict> decide(long nowMs) {
    return decide(nowMs, Long.MAX_VALUE, false);
  }

  /**
   * The same for all that new facts and responses prove. Routine work is left to {@link #doTasks}.
   * For an entry of an earlier release, some of it is done here, exactly as that release paced it:
   * its records have been shown, and must come again in the same order.
   */
  public List<Verdict> decideNews(long nowMs) {
    long workUnits =
        decidesAs > 2
            ? 0
            : WorkCost.allowedFormerly(mission, workQueue.isEmpty() ? nowMs : now.nowMs(), nowMs);
    return decide(nowMs, workUnits, false);
  }

  /**
   * The same for an entry of release 0.1.0. Members must agree whichever of that release's
   * snapshots they had.
   */
  public List<Verdict> decideAsVersionOne(long nowMs) {
    long workUnits =
        WorkCost.allowedFormerly(mission, workQueue.isEmpty() ? nowMs : now.nowMs(), nowMs);
    List<Verdict> records = decide(nowMs, workUnits, true);
    placeDeciders.allToChange().forEach(PlaceDecider::forgetSettledRecords);
    return records;
  }

  /** Whether Clears, Unknowns or the next window's proofs wait for {@link #doTasks}. */
  public boolean hasTasks() {
    return !workQueue.isEmpty();
  }

  /** Does that much routine work. A place with nothing to say takes four units. */
  public List<Verdict> doTasks(long workUnits) {
    return decide(now.nowMs(), workUnits, false);
  }

  private List<Verdict> decide(long nowMs, long workUnits, boolean asVersionOne) {
    List<Verdict> records = begin(nowMs);
    WindowProgress before = now;
    advanceTo(Math.max(nowMs, before.nowMs()));
    if (!now.sameWindows(before)) {
      workQueue.windowEnded();
    }
    if (now.foreseen() > before.foreseen()) {
      workQueue.addToAll(WorkQueue.JUDGE);
    }
    if (now.overdue() > before.overdue()
        || (!asVersionOne
            && now.nowMs() / 1000 > before.nowMs() / 1000
            && keepableFrom() > keptFrom + BACKLOG_WINDOWS)) {
      keptFrom = keepableFrom();
      workQueue.addToAll(WorkQueue.ANNOUNCE);
    }
    Arrays.stream(coverage.takeChanged()).forEach(workQueue::coverageChanged);
    BitSet touched = placeDeciders.touched();
    hints.mayBeHot(touched);
    // Facts touch places by the hundred, whose routine work must still wait its turn.
    int waiting = WorkQueue.ANNOUNCE | (decidesAs > 2 && workUnits == 0 ? WorkQueue.SETTLE : 0);
    for (int i = touched.nextSetBit(0); i >= 0; i = touched.nextSetBit(i + 1)) {
      int tasks = workQueue.take(i);
      workQueue.add(i, tasks & waiting);
      attend(i, tasks & ~waiting, asVersionOne, records);
    }
    touched.clear();
    for (long left = workUnits; left > 0 && !workQueue.isEmpty(); ) {
      int i = workQueue.next();
      left -= attend(i, workQueue.take(i), asVersionOne, records);
    }
    if (coverage.takeLossesChanged()) {
      placeDeciders.finishSaving();
      for (int i = 0; i < placeDeciders.all().size(); i++) {
        placeDeciders.get(i).review(records);
        finish(i, records);
      }
    }
    limits.decide(now.before(fenceWindow), records);
    return records;
  }

  private long keepableFrom() {
    return mission.windowOf(coverage.markedThroughMs()) - Rulebook.SPARE_WINDOWS;
  }

  /** Decides for one place, does those tasks, and returns their cost. */
  private int attend(int i, int tasks, boolean asVersionOne, List<Verdict> records) {
    PlaceDecider placeDecider = placeDeciders.toChange(i);
    int earlier = records.size();
    placeDecider.decide(now.before(fenceWindow), (tasks & WorkQueue.SETTLE) != 0, limits, records);
    if ((tasks & WorkQueue.ANNOUNCE) != 0) {
      placeDecider.announce(now, decidesAs > 2, records);
      placeDecider.passed(keptFrom, asVersionOne);
    }
    finish(i, records);
    return WorkCost.spentOn(records.subList(earlier, records.size()));
  }

  private void finish(int i, List<Verdict> records) {
    PlaceDecider placeDecider = placeDeciders.get(i);
    WindowProgress fenced = now.before(fenceWindow);
    placeDecider.tidy(fenced);
    for (Recall recall = placeDecider.recall();
        archive instanceof MemoryArchive memory && recall != null;
        recall = placeDecider.recall()) {
      recall.read(memory::read, List::of).forEach(placeDecider::accept);
      placeDecider.decide(fenced, false, limits, records);
      placeDecider.tidy(fenced);
    }
    index(i);
  }

  private void index(int i) {
    PlaceDecider placeDecider = placeDeciders.get(i);
    pendingRequest.set(i, !placeDecider.findings().pendingRequests().isEmpty());
    if (placeDecider.recall() != null) {
      recalling.add(i);
    } else if (!recalling.isEmpty()) {
      recalling.remove(i);
    }
    foreseen.set(i, placeDecider.brokenFrom(now.begun()));
    workQueue.setBlockingSquad(i, placeDecider.blockingSquad());
  }

  /**
   * The start of the first window from which nothing is decided, so that the mission may change.
   */
  public long undecidedFromMs() {
    long decidedTo =
        placeDeciders.all().stream()
            .mapToLong(PlaceDecider::decidedTo)
            .reduce(limits.decidedTo(), Math::max);
    return mission.startOf(Math.max(mission.firstWindow(), decidedTo));
  }

  /** Decides nothing from that time on. {@link Mission#NO_END} lifts the fence. */
  public void fence(long fromMs) {
    fenceWindow = mission.windowOf(fromMs - 1) + 1;
    workQueue.addToAll(WorkQueue.JUDGE | WorkQueue.SETTLE);
    trimStays();
  }

  public boolean isFenced() {
    return fenceWindow <= mission.windowOf(Mission.NO_END - 1);
  }

  /** It goes by the coverage, so it must happen at the same entry on every member. */
  private void trimStays() {
    for (int i = 0; decidesAs > 3 && i < placeDeciders.all().size(); i++) {
      if (placeDeciders.toChange(i).trimStays(now)) {
        workQueue.add(i, WorkQueue.JUDGE);
        index(i);
      }
    }
  }

  /** When the time next gives {@link #decide} work, or {@link Long#MAX_VALUE}. */
  public long nextDueMs() {
    return now.nextChangeMs(mission);
  }

  /** The report without the facts and breaches that this state already has. */
  public Report withoutKnown(Report report) {
    List<Fact> facts = new ArrayList<>();
    for (Fact fact : report.facts()) {
      if (placeDeciders.owns(fact.rule(), fact.place())
          && !placeDeciders.of(fact.rule(), fact.place()).findings().state().knows(fact)) {
        facts.add(fact);
      }
    }
    List<Breach> breaches =
        report.breaches().stream().filter(breach -> !limits.knows(breach)).toList();
    return new Report(facts, report.doubts(), breaches, report.coverage(), report.outlines());
  }

  /** What these facts, all of one owned place, would do to it right now. It changes no record. */
  public Forecast forecast(List<Fact> unmerged, long nowMs) {
    Fact first = unmerged.getFirst();
    return hints.forecast(placeDeciders.numberOf(first.rule(), first.place()), unmerged, nowMs);
  }

  /** The event requests that no response has yet settled. */
  public List<EventRequest> eventRequests() {
    List<EventRequest> eventRequests = new ArrayList<>();
    for (int i = pendingRequest.nextSetBit(0); i >= 0; i = pendingRequest.nextSetBit(i + 1)) {
      placeDeciders
          .get(i)
          .findings()
          .pendingRequests()
          .forEach(open -> eventRequests.add(open.eventRequest()));
    }
    return eventRequests;
  }

  /** Whether the event response says more than an open event request has from its squad. */
  public boolean needs(EventResponse eventResponse) {
    PendingRequest open =
        pendingRequestFor(eventResponse.rule(), eventResponse.place(), eventResponse.window());
    return open != null && open.gains(eventResponse);
  }

  private @Nullable PendingRequest pendingRequestFor(int rule, int place, long window) {
    return placeDeciders.owns(rule, place)
        ? placeDeciders.of(rule, place).findings().pendingRequest(window)
        : null;
  }

  /** The squads whose outlines are not enough here, so that each agent's entry is needed. */
  public RangeSet nearSquads() {
    return coverage.near(shardArea, NEAR_LEAD_WINDOWS * mission.windowMs());
  }

  public HotPlaces hotPlaces() {
    return hints.hotPlaces(now.nowMs());
  }

  /** Some or all of the places that one more agent would break. */
  public HotPlaces fullPlaces() {
    return hints.fullPlaces(now.nowMs());
  }

  /** The present records of an owned place's windows that have begun and are not settled. */
  public List<Verdict> open(int rule, int place) {
    return open(rule, place, Mission.NO_END);
  }

  /** The same up to a window's end, so that the last record names that window's blockers. */
  public List<Verdict> open(int rule, int place, long toMs) {
    return placeDeciders.of(rule, place).open(Math.min(now.begun(), mission.windowOf(toMs)));
  }

  /** An owned place's Violations in a span that are not settled, without their blockers. */
  public List<Verdict> openViolations(Verdict.Subject span) {
    return placeDeciders
        .of(span.rule(), span.place())
        .openViolations(
            mission.windowOf(span.fromMs()), Math.min(now.begun(), mission.windowOf(span.toMs())));
  }

  /** For each place, its warning if it is close to its limit when asked. They are no verdicts. */
  public Iterator<Optional<Warning>> warnings() {
    return placeDeciders.all().stream()
        .map(placeDecider -> Optional.ofNullable(placeDecider.warning(now)))
        .iterator();
  }

  /** The end of an owned place's last settled window. */
  public long settledThroughMs(int rule, int place) {
    return placeDeciders.of(rule, place).settledThroughMs();
  }

  /** The evidence that any record after those given so far could name or rest on. */
  public NeededEvidence needs() {
    NeededEvidence needs = new NeededEvidence();
    needs.holdFrom(mission.startOf(Math.min(keptFrom, now.ended())));
    placeDeciders.all().forEach(placeDecider -> placeDecider.addNeeds(needs));
    limits.addNeeds(needs);
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      // Nothing else waits for these, so their spools may be arriving only now. Only an agent's own
      // shard always hears how far it is sealed.
      if (mission.service(agent).leaves() && limits.owns(agent)) {
        needs.holdFrom(agent, coverage.of(agent).sealedSeq() + 1);
      }
    }
    return needs;
  }

  /** The most that any replica has reported of the agent. */
  public Coverage coverageOf(int agent) {
    return coverage.of(agent);
  }

  public void write(ByteWriter out) {
    DeferredWriter whole = new DeferredWriter();
    write(whole);
    out.raw(whole.toBytes());
  }

  /** Saves the present state. Later calls may go on while the writer encodes it. */
  public void write(DeferredWriter out) {
    placeDeciders.finishSaving();
    placeDeciders.writePlaceCounts(out.now().u8(VERSION).signed(now.nowMs()));
    Arrays.stream(coverage.takeChanged()).forEach(workQueue::coverageChanged);
    out.now().signed(keptFrom).varint(workQueue.turn()).varint(fenceWindow).u8(decidesAs);
    coverage.write(out);
    limits.write(out.now());
    if (savesArchive && archive instanceof MemoryArchive memory) {
      memory.write(out.now());
    }
    placeDeciders.write(out, workQueue.tasks());
  }

  /**
   * Loads a snapshot into a new decider. If it is of an earlier version of the mission, call {@link
   * #fence} next.
   */
  public void restore(ByteReader in) {
    int version = in.versionUpTo(VERSION, "the shard's state");
    advanceTo(in.signed());
    List<Integer> savedPlaces = in.list(ByteReader::index);
    shownTo = now.begun();
    keptFrom = in.signed();
    workQueue.resumeAt(in.index());
    fenceWindow = in.varint();
    decidesAs = version < 3 ? version : in.u8();
    coverage.restore(in, version > 1);
    limits.restore(in);
    if (savesArchive && version > 2 && archive instanceof MemoryArchive memory) {
      memory.restore(in);
    }
    placeDeciders.all().forEach(placeDecider -> placeDecider.resumeAs(decidesAs));
    placeDeciders.restore(
        in,
        version,
        savedPlaces,
        (i, tasks) -> {
          workQueue.add(i, tasks);
          placeDeciders.get(i).endServices(now);
          index(i);
        });
    hints.anyMayBeHot();
  }

  private void advanceTo(long nowMs) {
    now = WindowProgress.at(mission, nowMs);
    coverage.lookAheadTo(mission.startOf(now.foreseen()));
  }
}
