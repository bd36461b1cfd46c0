package jigsaw.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.archive.MemoryArchive;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.LateSeals;
import jigsaw.decide.coverage.LostHistory;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.extension.DecisionListener;
import jigsaw.decide.facts.PendingRequest;
import jigsaw.decide.region.Border;
import jigsaw.decide.settle.PlaceDeciders;
import jigsaw.decide.urgency.Hints;

/**
 * One shard's decisions. Deterministic: the same calls give the same records, also across {@link
 * #write} and {@link #restore}. Queries change no later record. Where another decider has given the
 * records for some input, this one {@linkplain #adopt adopts} them instead, and can go on from
 * there.
 *
 * <p>Each input takes these steps:
 *
 * <ol>
 *   <li>{@link #begin} shows the Violations that carry on into a new window.
 *   <li>The {@code accept} methods merge what has come ({@link ReportMerger}).
 *   <li>{@link #decideNews} judges the places that this has touched.
 *   <li>{@link #doTasks} does some of the routine work: Clears, Unknowns and proofs made ahead.
 *   <li>{@link #endInput} tells the listener that the input is decided.
 * </ol>
 */
public final class Decider {
  /** Of the saved state. */
  private static final int FORMAT = 6;

  /** While a backlog is replayed, state is dropped this often, and not only as a window ends. */
  private static final int BACKLOG_WINDOWS = 16;

  private Mission mission;
  private final FleetCoverage coverage;
  private final LimitsDecider limits;
  private final Offenders offenders;
  private final LateSeals lateSeals;
  private final AnnounceTimer announceTimer = new AnnounceTimer();
  private final PlaceDeciders placeDeciders;
  private final ReportMerger merger;
  private final ShownRecords shown;
  private final Border border;

  // These two are the border, as the steps of a decision see it.
  private final DecisionListener listener;
  private final ConclusionPolicy policy;

  private WindowProgress now;

  private LaterOrders laterOrders;
  private long shownTo;

  private WorkQueue workQueue;
  private PlaceDeciderRunner runner;
  private long keptFrom;

  private final Archive archive;

  /** Whether the archive is part of the saved state. */
  private final boolean savesArchive;

  private Hints hints;

  /** One that keeps its archive in memory, and saves it with its state. */
  public Decider(Rulebook rulebook, Ownership ownership) {
    this(rulebook, ownership, new MemoryArchive(), true);
  }

  /**
   * The archive is not saved with it. Unless it is in memory, answer {@link #archiveReads} from it.
   */
  public Decider(Rulebook rulebook, Ownership ownership, Archive archive) {
    this(rulebook, ownership, archive, false);
  }

  private Decider(Rulebook rulebook, Ownership ownership, Archive archive, boolean savesArchive) {
    this.archive = archive;
    this.savesArchive = savesArchive;
    mission = rulebook.mission();
    coverage = new FleetCoverage(rulebook);
    limits = new LimitsDecider(mission, ownership);
    lateSeals = new LateSeals(mission);
    placeDeciders = new PlaceDeciders(rulebook, ownership, coverage, archive);
    hints = new Hints(rulebook, placeDeciders, coverage, ShardArea.of(rulebook, ownership));
    workQueue = new WorkQueue(placeDeciders.all().size(), rulebook.roster().squadCount());
    laterOrders = heedingAfter(0);
    offenders =
        new Offenders(
            mission, coverage, (rule, place) -> placeDeciders.of(rule, place).settledTo());
    runner =
        new PlaceDeciderRunner(placeDeciders, offenders, workQueue, archive, () -> laterOrders);
    merger = new ReportMerger(coverage, placeDeciders, limits, offenders, lateSeals, new Present());
    border = new Border(rulebook, placeDeciders, coverage, archive, () -> laterOrders, merger);
    listener = border;
    policy = border;
    shown = new ShownRecords(policy, listener);
    now = WindowProgress.at(mission, -1);
    shownTo = now.begun();
  }

  private final class Present implements ReportMerger.Context {
    @Override
    public Mission mission() {
      return mission;
    }

    @Override
    public WindowProgress now() {
      return now;
    }

    @Override
    public LaterOrders laterOrders() {
      return laterOrders;
    }

    @Override
    public WorkQueue workQueue() {
      return workQueue;
    }

    @Override
    public ConclusionPolicy policy() {
      return policy;
    }
  }

  private LaterOrders heedingAfter(int changeNumber) {
    return new LaterOrders(mission, coverage::sealedSeq, changeNumber);
  }

  /** Takes a stream's next report. Each stream's reports must come in order, with none left out. */
  public void accept(long stream, Report report) {
    listener.beforeMerge(report, limits::exempts);
    long revision = coverage.revision();
    merger.merge(stream, report, _ -> false);
    listener.afterMerge(report);
    placeDeciders.admitClosures(report.doubts(), revision);
  }

  /** Takes facts and breaches, which count once and in any order, ahead of their stream. */
  public void acceptUrgent(Report report) {
    accept(ReportMerger.NO_STREAM, report.orderlessPart());
  }

  /** Its dealings with other regions. In a plain cluster there are none. */
  public Border border() {
    return border;
  }

  /**
   * The last step for each input, once that is decided.
   *
   * @param archives false where records are {@linkplain #adopt adopted}
   */
  public void endInput(boolean archives) {
    listener.onInputDecided(now.nowMs(), archives);
  }

  /** Forgets the stream's coverage. Its facts stay. */
  public void closeStream(long stream) {
    coverage.closeStream(stream);
  }

  public void accept(EventResponse eventResponse) {
    placeDeciders.accept(eventResponse);
  }

  /**
   * Takes a part of the answer to an archive read. One that is repeated or out of order is ignored.
   */
  public void accept(ArchiveRead.Part part) {
    placeDeciders.accept(part, laterOrders);
    listener.onReadBack(part.rule(), part.place());
    runner.readBack(placeDeciders.numberOf(part.rule(), part.place()));
  }

  /**
   * The Violations that were proved ahead of the windows that have begun by now. This is the quick
   * first step of {@link #decide}, for a caller that wants to show them before the rest is done.
   */
  public List<Verdict> begin(long nowMs) {
    long begun = WindowProgress.at(mission, Math.max(nowMs, now.nowMs())).begun();
    List<Verdict> records = new ArrayList<>();
    if (begun > shownTo && now.foreseen() > shownTo) {
      runner.begin(shownTo, records);
    }
    shownTo = begun;
    return shown.among(records, now.nowMs());
  }

  /** The feed's next records, in order. A time earlier than one given before counts as that one. */
  public List<Verdict> decide(long nowMs) {
    return decide(nowMs, Long.MAX_VALUE, TaskScope.ALL);
  }

  /**
   * The same for all that new facts and responses prove. Routine work is left to {@link #doTasks}.
   */
  public List<Verdict> decideNews(long nowMs) {
    return decide(nowMs, 0, TaskScope.ALL);
  }

  /** Whether Clears, Unknowns or the next window's proofs wait. */
  public boolean hasTasks(TaskScope scope) {
    return workQueue.hasDue(heldFrom(scope));
  }

  /** Whether the next routine work may show a Violation, and not only Clears and Unknowns. */
  public boolean hasPlacesToJudge() {
    return workQueue.hasUnjudged();
  }

  /** Does that much routine work. A place with nothing to say takes four units. */
  public List<Verdict> doTasks(long workUnits, TaskScope scope) {
    boolean announces = scope.announces() || now.overdue() > mission.lastWindow();
    if (!announces) {
      announceTimer.withheld(now.nowMs());
    }
    return decide(now.nowMs(), workUnits, new TaskScope(scope.settlesLatest(), announces));
  }

  private long heldFrom(TaskScope scope) {
    return scope.settlesLatest() ? WorkQueue.NOT_HELD : now.ended() - 1;
  }

  private List<Verdict> decide(long nowMs, long workUnits, TaskScope scope) {
    List<Verdict> records = begin(nowMs);
    queueTasksDueBy(nowMs);
    BitSet touched = placeDeciders.touched();
    hints.mayBeHot(touched);
    // Facts touch places by the hundred, whose routine work must still wait its turn.
    int waiting = WorkQueue.ANNOUNCE | (workUnits == 0 ? WorkQueue.SETTLE : 0);
    for (int i = touched.nextSetBit(0); i >= 0; i = touched.nextSetBit(i + 1)) {
      if (placeDeciders.staysUnbroken(i, now.before(placeDeciders.fenceWindow()))) {
        continue;
      }
      int tasks = workQueue.take(i);
      workQueue.add(i, tasks & waiting);
      runner.attend(i, tasks & ~waiting, scope, now, keptFrom, records);
    }
    placeDeciders.clearTouched();
    for (long left = workUnits; left > 0; ) {
      // Where Unknowns are wanted the last eighth goes in turn, so that judging starves nothing.
      int i = workQueue.next(heldFrom(scope), !scope.announces() || left > workUnits / 8);
      if (i < 0) {
        break;
      }
      left -= runner.attend(i, workQueue.take(i), scope, now, keptFrom, records);
    }
    if (coverage.takeLossesChanged()) {
      runner.reviewAll(now, records);
    }
    limits.decide(now.before(placeDeciders.fenceWindow()), records);
    offenders.decide(now.before(placeDeciders.fenceWindow()), records);
    return shown.among(records, now.nowMs());
  }

  /**
   * In place of a decision: takes the records that another decider, perhaps of another release, has
   * given for the input since the last one. No later record goes back on them, and whatever this
   * decider would have said besides comes with its next decision.
   *
   * <p>Nothing moves to the archive here, so memory grows until that decision.
   */
  public void adopt(long nowMs, List<Verdict> records) {
    long begun = WindowProgress.at(mission, Math.max(nowMs, now.nowMs())).begun();
    if (begun > shownTo) {
      runner.forgetForeseen(shownTo);
    }
    shownTo = begun;
    queueTasksDueBy(nowMs);
    if (coverage.takeLossesChanged()) {
      IntStream.range(0, placeDeciders.all().size())
          .forEach(i -> placeDeciders.touch(i).findReviews());
    }
    for (Verdict record : records) {
      if (shown.isKnownInPart(record)) {
        // No record says how far such a place has settled, so this decider does that by itself.
        runner.adopt(
            Verdict.violation(record.subject(), Evidence.INCOMPLETE, record.events(), List.of()),
            now);
        listener.onProvedInPart(record);
      } else if (record.rule() != Verdict.LIMITS) {
        runner.adopt(record, now);
      }
      record
          .contradicts()
          .forEach(clear -> runner.adopt(Verdict.contradictedClear(clear, record.events()), now));
    }
    limits.adopt(now.before(placeDeciders.fenceWindow()), records);
    offenders.adopt(now, records);
  }

  private void queueTasksDueBy(long nowMs) {
    WindowProgress before = now;
    advanceTo(Math.max(nowMs, before.nowMs()));
    boolean newSecond = now.nowMs() / 1000 > before.nowMs() / 1000;
    lateSeals.arrivedBy(now.nowMs());
    listener.onTime(now.nowMs());
    if (!now.sameWindows(before)) {
      workQueue.windowEnded();
    }
    if (now.foreseen() > before.foreseen()) {
      workQueue.addToAll(WorkQueue.JUDGE);
    }
    if (now.overdue() > before.overdue()
        || (newSecond && keepableFrom() > keptFrom + BACKLOG_WINDOWS)) {
      keptFrom = keepableFrom();
      workQueue.addToAll(WorkQueue.ANNOUNCE);
    }
    if (announceTimer.fires(
        now.nowMs(), before.overdue() > mission.lastWindow(), coverage.news())) {
      workQueue.addToAll(WorkQueue.ANNOUNCE);
    }
    Arrays.stream(coverage.takeChanged()).forEach(workQueue::coverageChanged);
  }

  private long keepableFrom() {
    return mission.windowOf(coverage.markedThroughMs()) - Rulebook.SPARE_WINDOWS;
  }

  /**
   * Goes on under a later version of the mission. It keeps all but what the orders in between have
   * made {@code Stale}. Call {@link #fence} next.
   *
   * @param ownership must leave each place where it was
   */
  public void amend(Rulebook next, Ownership ownership) {
    Mission before = mission;
    mission = next.mission();
    Arrays.stream(coverage.takeChanged()).forEach(workQueue::coverageChanged);
    workQueue =
        workQueue.renumbered(placeDeciders.follow(next, ownership), next.roster().squadCount());
    coverage.follow(next);
    limits.follow(mission, ownership);
    offenders.follow(mission);
    lateSeals.follow(mission);
    laterOrders = heedingAfter(laterOrders.heededAfter());
    hints = new Hints(next, placeDeciders, coverage, ShardArea.of(next, ownership));
    runner =
        new PlaceDeciderRunner(placeDeciders, offenders, workQueue, archive, () -> laterOrders);
    advanceTo(now.nowMs());
    shownTo = now.begun();
    new Revision(before, laterOrders, now, coverage, placeDeciders, limits).carryOut();
    border.follow(next);
    index();
  }

  /** Decides nothing from that time on. {@link Mission#NO_END} lifts the fence. */
  public void fence(long fromMs) {
    placeDeciders.fenceAt(mission.windowOf(fromMs - 1) + 1);
    workQueue.addToAll(WorkQueue.JUDGE | WorkQueue.SETTLE);
    trimStays();
  }

  /** It is not saved, so give it again before {@link #restore}. */
  public void follow(LostHistory lost) {
    coverage.follow(lost);
  }

  /** Marks the Clears from that time on. Orders that applied to them may have been lost. */
  public void questionClearsFrom(long fromMs) {
    for (int i = 0; i < placeDeciders.all().size(); i++) {
      placeDeciders.touch(i).questionClearsFrom(mission.windowOf(fromMs));
    }
  }

  /**
   * Marks those windows' Clears that rest on the exemption of an agent whose home has lost them.
   */
  public void questionExemptions(String home, RangeSet windows) {
    for (int i = 0; i < placeDeciders.all().size() && !windows.isEmpty(); i++) {
      placeDeciders.touch(i).questionExemptions(home, windows);
    }
  }

  public boolean isFenced() {
    return placeDeciders.fenceWindow() <= mission.windowOf(Mission.NO_END - 1);
  }

  /**
   * Trims the stays that release 0.2.0 reported. That depends on the coverage, so it must happen at
   * the same entry on every member.
   */
  private void trimStays() {
    for (int i = 0; i < placeDeciders.all().size(); i++) {
      if (placeDeciders.toChange(i).trimStays(now)) {
        workQueue.add(i, WorkQueue.JUDGE);
        runner.index(i, now);
      }
    }
  }

  /** When the time next gives {@link #decide} work, or {@link Long#MAX_VALUE}. */
  public long nextDueMs() {
    return Math.min(now.nextChangeMs(mission), announceTimer.dueMs());
  }

  /** The start of the next window if a Violation carries on into it, or {@link Long#MAX_VALUE}. */
  public long carriesOnAtMs() {
    return runner.hasForeseen() ? mission.startOf(now.begun()) : Long.MAX_VALUE;
  }

  /** The most that the agent has ever been sealed through. */
  public long sealedThroughMs(int agent) {
    return coverage.sealed(agent).throughMs();
  }

  public DeciderView view() {
    return new DeciderView(
        mission,
        placeDeciders,
        limits,
        offenders,
        coverage,
        lateSeals,
        now,
        listener.bindsThroughMs(),
        policy);
  }

  public Hints hints() {
    return hints;
  }

  public boolean hasArchiveReads() {
    return runner.hasArchiveReads();
  }

  /** What places wait to have read from the archive, longest first. */
  public Stream<ArchiveRead> archiveReads() {
    return runner.archiveReads();
  }

  /** The event requests that no response has yet settled. */
  public List<EventRequest> eventRequests() {
    return runner.eventRequests();
  }

  /**
   * Those that a leader asks about at one time: a bounded number for each place. Raise {@code turn}
   * now and then, so that none waits for good behind others that get no answer.
   */
  public List<EventRequest> eventRequestsInTurn(long turn) {
    return runner.eventRequestsInTurn(turn);
  }

  /** Whether the event response says more than an open event request has from its squad. */
  public boolean needs(EventResponse answer) {
    int i = placeDeciders.numberOf(answer.rule(), answer.place());
    PendingRequest open =
        i < 0 ? null : placeDeciders.get(i).findings().pendingRequest(answer.window());
    return open != null && open.gains(answer);
  }

  public void write(ByteWriter out) {
    DeferredWriter whole = new DeferredWriter();
    write(whole);
    out.raw(whole.toBytes());
  }

  /** Saves the present state. Later calls may go on while the writer encodes it. */
  public void write(DeferredWriter out) {
    placeDeciders.finishSaving();
    placeDeciders.bundles().write(out.now());
    out.now().u8(FORMAT).signed(now.nowMs());
    Arrays.stream(coverage.takeChanged()).forEach(workQueue::coverageChanged);
    out.now().signed(keptFrom).varint(workQueue.turn()).varint(placeDeciders.fenceWindow());
    out.now().varint(mission.changeNumber()).varint(laterOrders.heededAfter());
    coverage.write(out);
    limits.write(out.now());
    offenders.write(out.now());
    lateSeals.write(out.now());
    announceTimer.write(out.now());
    border.write(out.now());
    if (savesArchive && archive instanceof MemoryArchive memory) {
      memory.write(out.now());
    }
    placeDeciders.write(out, workQueue.tasks());
  }

  /** Loads a snapshot into a new decider of the same version of the mission. */
  public void restore(ByteReader in) {
    placeDeciders.bundles().restore(in);
    in.version(FORMAT, "the shard's state");
    advanceTo(in.signed());
    shownTo = now.begun();
    keptFrom = in.signed();
    workQueue.resumeAt(in.index());
    placeDeciders.fenceAt(in.varint());
    if (in.index() != mission.changeNumber()) {
      throw new MalformedException("the shard's state is of another version of the mission");
    }
    laterOrders = heedingAfter((int) in.varint());
    coverage.restore(in);
    limits.restore(in);
    offenders.restore(in);
    lateSeals.restore(in);
    announceTimer.restore(in);
    border.restore(in);
    if (savesArchive && archive instanceof MemoryArchive memory) {
      memory.restore(in);
    }
    placeDeciders.restore(in, workQueue::add);
    index();
  }

  private void index() {
    IntStream.range(0, placeDeciders.all().size()).forEach(i -> runner.index(i, now));
    hints.anyMayBeHot();
  }

  private void advanceTo(long nowMs) {
    now = WindowProgress.at(mission, nowMs);
    hints.advanceTo(nowMs);
    coverage.advanceTo(nowMs, mission.startOf(now.foreseen()));
  }
}
