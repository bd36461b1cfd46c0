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
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.report.Testimony;
import jigsaw.core.retain.Needs;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Career;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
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
  private final List<Box> territory;
  private final LimitsDocket limits;
  private final Dockets dockets;
  private Calendar now;
  private int decidesAs = VERSION;

  /** Nothing is decided from this window on, while a change of the mission may be on its way. */
  private long fenceWindow = Long.MAX_VALUE;

  private long shownTo;

  private final Agenda agenda;
  private long keptFrom;

  private final BitSet foreseen = new BitSet();
  private final BitSet gathering = new BitSet();

  /** The dockets that wait for a recall, longest first. The order decides nothing. */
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
    territory = Territory.of(rulebook, ownership);
    limits = new LimitsDocket(mission, ownership);
    dockets = new Dockets(rulebook, ownership, coverage, archive);
    hints = new Hints(rulebook, dockets.all());
    agenda = new Agenda(dockets.all().size(), rulebook.roster().squadCount());
    now = Calendar.at(mission, -1);
    shownTo = now.begun();
  }

  /**
   * Decides from here on as that version did. An old log's records have been shown, so its replay
   * must give the same ones, right or wrong.
   */
  public void decideAs(int version) {
    if (version != decidesAs) {
      decidesAs = version;
      dockets.allToChange().forEach(docket -> docket.decideAs(version));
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
        dockets.accept(doubt, limitsDuring(doubt));
      }
    }
    report.facts().forEach(dockets::accept);
    for (Coverage entry : report.coverage()) {
      coverage.accept(stream, entry);
    }
    for (Outline outline : report.outlines()) {
      coverage.accept(stream, outline);
    }
  }

  private AgentSpec limitsDuring(Doubt doubt) {
    Career career = mission.career(doubt.agent());
    return decidesAs < 3 ? career.latest() : career.loosestSince(doubt.fromMs(), doubt.anchor());
  }

  /** Every tier still has the state of the latest windows, so a piece there is simply added. */
  private void question(Doubt piece) {
    Fix at = piece.anchor();
    if (at != null && mission.windowOf(piece.fromMs()) < now.begun() - Rulebook.SPARE_WINDOWS) {
      dockets.question(piece, at);
    }
  }

  /** Forgets the stream's coverage. Its facts stay. */
  public void closeStream(long stream) {
    coverage.closeStream(stream);
  }

  public void accept(Testimony testimony) {
    dockets.accept(testimony);
  }

  /** Takes a part of the answer to a recall. One that is repeated or out of order is ignored. */
  public void accept(Recall.Part part) {
    dockets.accept(part);
    recalling.remove(dockets.numberOf(part.rule(), part.place()));
  }

  public boolean hasRecalls() {
    return !recalling.isEmpty();
  }

  /** What places wait to have read from the archive, longest first. */
  public Stream<Recall> recalls() {
    return recalling.stream().flatMap(i -> Stream.ofNullable(dockets.get(i).recall()));
  }

  /**
   * The Violations that were proved ahead of the windows that have begun by now. This is the quick
   * first step of {@link #decide}, for a caller that wants to show them before the rest is done.
   */
  public List<Verdict> begin(long nowMs) {
    long begun = Calendar.at(mission, Math.max(nowMs, now.nowMs())).begun();
    List<Verdict> records = new ArrayList<>();
    if (begun > shownTo && now.foreseen() > shownTo) {
      foreseen.stream().forEach(i -> dockets.get(i).begin(shownTo, records));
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
      left -= dockets.get(i).prepare(shownTo) ? 1 : 0;
    }
    return left == 0;
  }

  /** The feed's next records, in order. A time earlier than one given before counts as that one. */
  public List<Verdict> decide(long nowMs) {
    return decide(nowMs, Long.MAX_VALUE, false);
  }

  /**
   * The same for all that new facts and testimony prove. Routine work is left to {@link #doChores}.
   * For an entry of an earlier release, some of it is done here, exactly as that release paced it:
   * its records have been shown, and must come again in the same order.
   */
  public List<Verdict> decideNews(long nowMs) {
    long effort =
        decidesAs > 2
            ? 0
            : Effort.allowedFormerly(mission, agenda.isEmpty() ? nowMs : now.nowMs(), nowMs);
    return decide(nowMs, effort, false);
  }

  /**
   * The same for an entry of release 0.1.0. Members must agree whichever of that release's
   * snapshots they had.
   */
  public List<Verdict> decideAsVersionOne(long nowMs) {
    long effort = Effort.allowedFormerly(mission, agenda.isEmpty() ? nowMs : now.nowMs(), nowMs);
    List<Verdict> records = decide(nowMs, effort, true);
    dockets.allToChange().forEach(Docket::forgetSettledRecords);
    return records;
  }

  /** Whether Clears, Unknowns or the next window's proofs wait for {@link #doChores}. */
  public boolean hasChores() {
    return !agenda.isEmpty();
  }

  /** Does that much routine work. A place with nothing to say takes four units. */
  public List<Verdict> doChores(long effort) {
    return decide(now.nowMs(), effort, false);
  }

  private List<Verdict> decide(long nowMs, long effort, boolean asVersionOne) {
    List<Verdict> records = begin(nowMs);
    Calendar before = now;
    advanceTo(Math.max(nowMs, before.nowMs()));
    if (!now.sameWindows(before)) {
      agenda.windowEnded();
    }
    if (now.foreseen() > before.foreseen()) {
      agenda.addToAll(Agenda.JUDGE);
    }
    if (now.overdue() > before.overdue()
        || (!asVersionOne
            && now.nowMs() / 1000 > before.nowMs() / 1000
            && keepableFrom() > keptFrom + BACKLOG_WINDOWS)) {
      keptFrom = keepableFrom();
      agenda.addToAll(Agenda.ANNOUNCE);
    }
    Arrays.stream(coverage.takeChanged()).forEach(agenda::coverageChanged);
    BitSet touched = dockets.touched();
    hints.mayBeHot(touched);
    // Facts touch places by the hundred, whose routine work must still wait its turn.
    int waiting = Agenda.ANNOUNCE | (decidesAs > 2 && effort == 0 ? Agenda.SETTLE : 0);
    for (int i = touched.nextSetBit(0); i >= 0; i = touched.nextSetBit(i + 1)) {
      int chores = agenda.take(i);
      agenda.add(i, chores & waiting);
      attend(i, chores & ~waiting, asVersionOne, records);
    }
    touched.clear();
    for (long left = effort; left > 0 && !agenda.isEmpty(); ) {
      int i = agenda.next();
      left -= attend(i, agenda.take(i), asVersionOne, records);
    }
    if (coverage.takeLossesChanged()) {
      dockets.finishSaving();
      for (int i = 0; i < dockets.all().size(); i++) {
        dockets.get(i).review(records);
        finish(i, records);
      }
    }
    limits.decide(now.before(fenceWindow), records);
    return records;
  }

  private long keepableFrom() {
    return mission.windowOf(coverage.markedThroughMs()) - Rulebook.SPARE_WINDOWS;
  }

  /** Decides for one docket, does those chores, and returns the effort. */
  private int attend(int i, int chores, boolean asVersionOne, List<Verdict> records) {
    Docket docket = dockets.toChange(i);
    int earlier = records.size();
    docket.decide(now.before(fenceWindow), (chores & Agenda.SETTLE) != 0, limits, records);
    if ((chores & Agenda.ANNOUNCE) != 0) {
      docket.announce(now, decidesAs > 2, records);
      docket.passed(keptFrom, asVersionOne);
    }
    finish(i, records);
    return Effort.spentOn(records.subList(earlier, records.size()));
  }

  private void finish(int i, List<Verdict> records) {
    Docket docket = dockets.get(i);
    Calendar fenced = now.before(fenceWindow);
    docket.tidy(fenced);
    for (Recall recall = docket.recall();
        archive instanceof MemoryArchive memory && recall != null;
        recall = docket.recall()) {
      recall.read(memory::read, List::of).forEach(docket::accept);
      docket.decide(fenced, false, limits, records);
      docket.tidy(fenced);
    }
    index(i);
  }

  private void index(int i) {
    Docket docket = dockets.get(i);
    gathering.set(i, !docket.findings().gatherings().isEmpty());
    if (docket.recall() != null) {
      recalling.add(i);
    } else if (!recalling.isEmpty()) {
      recalling.remove(i);
    }
    foreseen.set(i, docket.brokenFrom(now.begun()));
    agenda.setBlockingSquad(i, docket.blockingSquad());
  }

  /**
   * The start of the first window from which nothing is decided, so that the mission may change.
   */
  public long undecidedFromMs() {
    long decidedTo =
        dockets.all().stream().mapToLong(Docket::decidedTo).reduce(limits.decidedTo(), Math::max);
    return mission.startOf(Math.max(mission.firstWindow(), decidedTo));
  }

  /** Decides nothing from that time on. {@link Mission#NO_END} lifts the fence. */
  public void fence(long fromMs) {
    fenceWindow = mission.windowOf(fromMs - 1) + 1;
    agenda.addToAll(Agenda.JUDGE | Agenda.SETTLE);
    trimStays();
  }

  public boolean isFenced() {
    return fenceWindow <= mission.windowOf(Mission.NO_END - 1);
  }

  /** It goes by the coverage, so it must happen at the same entry on every member. */
  private void trimStays() {
    for (int i = 0; decidesAs > 3 && i < dockets.all().size(); i++) {
      if (dockets.toChange(i).trimStays(now)) {
        agenda.add(i, Agenda.JUDGE);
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
      if (dockets.owns(fact.rule(), fact.place())
          && !dockets.of(fact.rule(), fact.place()).findings().state().knows(fact)) {
        facts.add(fact);
      }
    }
    List<Breach> breaches =
        report.breaches().stream().filter(breach -> !limits.knows(breach)).toList();
    return new Report(facts, report.doubts(), breaches, report.coverage(), report.outlines());
  }

  /** What these facts, all of one owned place, would do to it right now. It changes no record. */
  public Outlook outlook(List<Fact> unmerged, long nowMs) {
    Fact first = unmerged.getFirst();
    return hints.outlook(dockets.numberOf(first.rule(), first.place()), unmerged, nowMs);
  }

  /** The inquiries that testimony has not yet settled. */
  public List<Inquiry> inquiries() {
    List<Inquiry> inquiries = new ArrayList<>();
    for (int i = gathering.nextSetBit(0); i >= 0; i = gathering.nextSetBit(i + 1)) {
      dockets.get(i).findings().gatherings().forEach(open -> inquiries.add(open.inquiry()));
    }
    return inquiries;
  }

  /** Whether the testimony says more than an open inquiry has from its squad. */
  public boolean needs(Testimony testimony) {
    Gathering open = gatheringFor(testimony.rule(), testimony.place(), testimony.window());
    return open != null && open.gains(testimony);
  }

  private @Nullable Gathering gatheringFor(int rule, int place, long window) {
    return dockets.owns(rule, place) ? dockets.of(rule, place).findings().gathering(window) : null;
  }

  /** The squads whose outlines are not enough here, so that each agent's entry is needed. */
  public RangeSet nearSquads() {
    return coverage.near(territory, NEAR_LEAD_WINDOWS * mission.windowMs());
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
    return dockets.of(rule, place).open(Math.min(now.begun(), mission.windowOf(toMs)));
  }

  /** An owned place's Violations in a span that are not settled, without their blockers. */
  public List<Verdict> openViolations(Verdict.Subject span) {
    return dockets
        .of(span.rule(), span.place())
        .openViolations(
            mission.windowOf(span.fromMs()), Math.min(now.begun(), mission.windowOf(span.toMs())));
  }

  /** For each place, its warning if it is close to its limit when asked. They are no verdicts. */
  public Iterator<Optional<Warning>> warnings() {
    return dockets.all().stream()
        .map(docket -> Optional.ofNullable(docket.warning(now)))
        .iterator();
  }

  /** The end of an owned place's last settled window. */
  public long settledThroughMs(int rule, int place) {
    return dockets.of(rule, place).settledThroughMs();
  }

  /** The evidence that any record after those given so far could name or rest on. */
  public Needs needs() {
    Needs needs = new Needs();
    needs.holdFrom(mission.startOf(Math.min(keptFrom, now.ended())));
    dockets.all().forEach(docket -> docket.addNeeds(needs));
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
    dockets.finishSaving();
    dockets.writePlaceCounts(out.now().u8(VERSION).signed(now.nowMs()));
    Arrays.stream(coverage.takeChanged()).forEach(agenda::coverageChanged);
    out.now().signed(keptFrom).varint(agenda.turn()).varint(fenceWindow).u8(decidesAs);
    coverage.write(out);
    limits.write(out.now());
    if (savesArchive && archive instanceof MemoryArchive memory) {
      memory.write(out.now());
    }
    dockets.write(out, agenda.chores());
  }

  /**
   * Loads a snapshot into a new decider. If it is of an earlier edition of the mission, call {@link
   * #fence} next.
   */
  public void restore(ByteReader in) {
    int version = in.versionUpTo(VERSION, "the shard's state");
    advanceTo(in.signed());
    List<Integer> savedPlaces = in.list(ByteReader::index);
    shownTo = now.begun();
    keptFrom = in.signed();
    agenda.resumeAt(in.index());
    fenceWindow = in.varint();
    decidesAs = version < 3 ? version : in.u8();
    coverage.restore(in, version > 1);
    limits.restore(in);
    if (savesArchive && version > 2 && archive instanceof MemoryArchive memory) {
      memory.restore(in);
    }
    dockets.all().forEach(docket -> docket.resumeAs(decidesAs));
    dockets.restore(
        in,
        version,
        savedPlaces,
        (i, chores) -> {
          agenda.add(i, chores);
          dockets.get(i).endServices(now);
          index(i);
        });
    hints.anyMayBeHot();
  }

  private void advanceTo(long nowMs) {
    now = Calendar.at(mission, nowMs);
    coverage.lookAheadTo(mission.startOf(now.foreseen()));
  }
}
