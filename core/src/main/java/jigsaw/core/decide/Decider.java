package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.bytes.MalformedException;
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
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One shard's decisions. Deterministic: the same calls give the same records, also across {@link
 * #write} and {@link #restore}. Queries change no later record.
 */
public final class Decider {
  private static final int VERSION = 2;

  /** A squad is asked for its agents' own entries so many windows before they can matter. */
  private static final int NEAR_LEAD_WINDOWS = 3;

  // Effort is counted, not timed, as all members must stop at the same place. One is about 5 us.
  private static final int DOCKET_EFFORT = 4;
  private static final int OPEN_RECORD_EFFORT = 20;
  private static final int BLOCKERS_PER_EFFORT = 4;
  private static final int LEAST_EFFORT = 150;
  private static final int EFFORT_PER_MS = 45;

  /** Without a bound, a slow slice would earn a slower one, until the leader is given up. */
  private static final long MOST_EARNING_MS = 150;

  /** The start of a window is left to the Violations that carry on into it. */
  private static final long QUIET_MS = 100;

  /** While a backlog is replayed, state is dropped this often, and not only as a window ends. */
  private static final int BACKLOG_WINDOWS = 16;

  private static final int NOT_OWNED = -1;

  private final Rulebook rulebook;
  private final Mission mission;
  private final FleetCoverage coverage;
  private final List<Box> territory;
  private final LimitsDocket limits;
  private final List<Docket> dockets = new ArrayList<>();
  private final int[][] docketOf;
  private Calendar now;

  /** Nothing is decided from this window on, while a change of the mission may be on its way. */
  private long fenceWindow = Long.MAX_VALUE;

  private long shownTo;

  private final Agenda agenda;
  private long keptFrom;

  /** The dockets that a snapshot has yet to encode. Keep one before it changes. */
  private DeferredWriter.Pieces unsaved = DeferredWriter.Pieces.none();

  private final BitSet touched = new BitSet();

  private final BitSet foreseen = new BitSet();
  private final BitSet gathering = new BitSet();
  private final BitSet retrying = new BitSet();
  private final Hints hints;

  public Decider(Rulebook rulebook, Ownership ownership) {
    this.rulebook = rulebook;
    mission = rulebook.mission();
    coverage = new FleetCoverage(rulebook);
    territory = Territory.of(rulebook, ownership);
    limits = new LimitsDocket(mission, ownership);
    docketOf = new int[rulebook.rules().size()][];
    for (Rule rule : rulebook.rules()) {
      docketOf[rule.index()] = new int[rule.places().count()];
      for (int place = 0; place < rule.places().count(); place++) {
        boolean owned = ownership.owns(rule.index(), place);
        docketOf[rule.index()][place] = owned ? dockets.size() : NOT_OWNED;
        if (owned) {
          dockets.add(new Docket(rulebook, rule, place, coverage));
        }
      }
    }
    hints = new Hints(rulebook, dockets);
    agenda = new Agenda(dockets.size(), rulebook.roster().squadCount());
    now = Calendar.at(mission, -1);
    shownTo = now.begun();
  }

  /** Takes a stream's next report. Each stream's reports must come in order, with none left out. */
  public void accept(long stream, Report report) {
    report.breaches().forEach(limits::accept);
    for (Doubt doubt : report.doubts()) {
      if (doubt.cause() == Doubt.RULED_OUT) {
        retry(doubt);
      } else {
        accept(doubt);
      }
    }
    for (Fact fact : report.facts()) {
      int docket = docketOf[fact.rule()][fact.place()];
      if (docket != NOT_OWNED) {
        toChange(docket).findings().merge(fact);
        touched.set(docket);
      }
    }
    for (Coverage entry : report.coverage()) {
      coverage.accept(stream, entry);
    }
    for (Outline outline : report.outlines()) {
      coverage.accept(stream, outline);
    }
  }

  /**
   * Each action without a fix is a doubt, so the places out of reach must be cheap to pass over.
   */
  private void accept(Doubt doubt) {
    Rule rule = rulebook.rules().get(doubt.rule());
    Box reach =
        rule.spec().scope() == RuleSpec.Scope.FLEET
            ? Box.EVERYWHERE
            : rulebook
                .reach()
                .box(mission.agents().get(doubt.agent()), doubt.anchor(), doubt.throughMs());
    int[] ofPlace = docketOf[doubt.rule()];
    for (int place = 0; place < ofPlace.length; place++) {
      if (ofPlace[place] != NOT_OWNED && reach.intersects(rule.places().shape(place).box())) {
        toChange(ofPlace[place]).accept(doubt);
      }
    }
  }

  /** Every tier still has the state of the latest windows, so a piece there needs no retrial. */
  private void retry(Doubt piece) {
    Fix at = piece.anchor();
    if (at == null || mission.windowOf(piece.fromMs()) >= now.begun() - Rulebook.SPARE_WINDOWS) {
      return;
    }
    Rule rule = rulebook.rules().get(piece.rule());
    Box near =
        Box.around(
            at.latE7(), at.lonE7(), rule.rangeM(mission.career(piece.agent()).at(at.timeMs())));
    int[] ofPlace = docketOf[piece.rule()];
    for (int place = 0; place < ofPlace.length; place++) {
      if (ofPlace[place] != NOT_OWNED && near.intersects(rule.places().shape(place).box())) {
        toChange(ofPlace[place]).retry(piece);
        touched.set(ofPlace[place]);
      }
    }
  }

  /** Forgets the stream's coverage. Its facts stay. */
  public void closeStream(long stream) {
    coverage.closeStream(stream);
  }

  public void accept(Testimony testimony) {
    int docket = docketOf[testimony.rule()][testimony.place()];
    if (docket != NOT_OWNED) {
      toChange(docket).accept(testimony);
      touched.set(docket);
    }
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
    return decide(nowMs, Long.MAX_VALUE, true);
  }

  /**
   * The same for all that new facts and testimony prove, but for only about a millisecond's work of
   * the rest. While more is left, {@link #nextDueMs} is at once. The longer since the last call,
   * the more is done, so that a log with long round trips keeps up too.
   */
  public List<Verdict> decideSome(long nowMs) {
    return decide(nowMs, effortAt(nowMs), true);
  }

  /**
   * The same for an entry of release 0.1.0. Its records have been shown, so they must come again in
   * the same order, and members must agree whichever of that release's snapshots they had.
   */
  public List<Verdict> decideSomeAsVersionOne(long nowMs) {
    List<Verdict> records = decide(nowMs, effortAt(nowMs), false);
    for (int i = 0; i < dockets.size(); i++) {
      toChange(i).forgetSettledRecords();
    }
    return records;
  }

  private long effortAt(long nowMs) {
    long fromMs = Math.max(now.nowMs(), choresResumeMs(nowMs));
    long waitedMs = agenda.isEmpty() ? 0 : Math.clamp(nowMs - fromMs, 0, MOST_EARNING_MS);
    return nowMs < choresResumeMs(nowMs) ? 0 : LEAST_EFFORT + EFFORT_PER_MS * waitedMs;
  }

  private long choresResumeMs(long nowMs) {
    return mission.startOf(mission.windowOf(nowMs)) + QUIET_MS;
  }

  private List<Verdict> decide(long nowMs, long effort, boolean dropsBacklogs) {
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
        || (dropsBacklogs
            && now.nowMs() / 1000 > before.nowMs() / 1000
            && keepableFrom() > keptFrom + BACKLOG_WINDOWS)) {
      keptFrom = keepableFrom();
      agenda.addToAll(Agenda.ANNOUNCE);
    }
    Arrays.stream(coverage.takeChanged()).forEach(agenda::coverageChanged);
    hints.mayBeHot(touched);
    for (int i = touched.nextSetBit(0); i >= 0; i = touched.nextSetBit(i + 1)) {
      // A large backlog touches thousands of places, whose Unknowns must still wait their turn.
      int chores = agenda.take(i);
      agenda.add(i, chores & Agenda.ANNOUNCE);
      attend(i, chores & ~Agenda.ANNOUNCE, records);
    }
    touched.clear();
    for (long left = effort; left > 0 && !agenda.isEmpty(); ) {
      int i = agenda.next();
      left -= attend(i, agenda.take(i), records);
    }
    if (coverage.takeLossesChanged()) {
      unsaved.keepAll();
      dockets.forEach(docket -> docket.review(records));
    }
    limits.decide(now.before(fenceWindow), records);
    return records;
  }

  private long keepableFrom() {
    return mission.windowOf(coverage.markedThroughMs()) - Rulebook.SPARE_WINDOWS;
  }

  /** Decides for one docket, does those chores, and returns the effort. */
  private int attend(int i, int chores, List<Verdict> records) {
    Docket docket = toChange(i);
    int earlier = records.size();
    docket.decide(now.before(fenceWindow), (chores & Agenda.SETTLE) != 0, limits, records);
    if ((chores & Agenda.ANNOUNCE) != 0) {
      docket.announce(now, records);
      docket.forgetBefore(keptFrom);
    }
    index(i);
    int effort = DOCKET_EFFORT;
    for (Verdict record : records.subList(earlier, records.size())) {
      effort +=
          record.settled() ? 1 : OPEN_RECORD_EFFORT + record.missing().size() / BLOCKERS_PER_EFFORT;
    }
    return effort;
  }

  private Docket toChange(int i) {
    unsaved.keep(i);
    return dockets.get(i);
  }

  private void index(int i) {
    Docket docket = dockets.get(i);
    gathering.set(i, !docket.findings().gatherings().isEmpty());
    retrying.set(i, docket.retelling() != null);
    foreseen.set(i, docket.brokenFrom(now.begun()));
    agenda.setBlockingSquad(i, docket.blockingSquad());
  }

  /**
   * The start of the first window from which nothing is decided, so that the mission may change.
   */
  public long undecidedFromMs() {
    long decidedTo =
        dockets.stream().mapToLong(Docket::decidedTo).reduce(limits.decidedTo(), Math::max);
    return mission.startOf(Math.max(mission.firstWindow(), decidedTo));
  }

  /** Decides nothing from that time on. {@link Mission#NO_END} lifts the fence. */
  public void fence(long fromMs) {
    fenceWindow = mission.windowOf(fromMs - 1) + 1;
    agenda.addToAll(Agenda.JUDGE | Agenda.SETTLE);
  }

  /** When {@link #decide} next has work without new input, or {@link Long#MAX_VALUE}. */
  public long nextDueMs() {
    return agenda.isEmpty()
        ? now.nextChangeMs(mission)
        : Math.max(now.nowMs() + 1, choresResumeMs(now.nowMs()));
  }

  /** The report without the facts and breaches that this state already has. */
  public Report withoutKnown(Report report) {
    List<Fact> facts = new ArrayList<>();
    for (Fact fact : report.facts()) {
      int docket = docketOf[fact.rule()][fact.place()];
      if (docket != NOT_OWNED && !dockets.get(docket).findings().state().knows(fact)) {
        facts.add(fact);
      }
    }
    List<Breach> breaches =
        report.breaches().stream().filter(breach -> !limits.knows(breach)).toList();
    return new Report(facts, report.doubts(), breaches, report.coverage(), report.outlines());
  }

  /** Whether these facts, all of one owned place, may break it or make it hot right now. */
  public boolean isPressedBy(List<Fact> unmerged, long nowMs) {
    Fact first = unmerged.getFirst();
    return hints.isPressedBy(docketOf[first.rule()][first.place()], unmerged, nowMs);
  }

  /** The inquiries that testimony has not yet settled. */
  public List<Inquiry> inquiries() {
    List<Inquiry> inquiries = new ArrayList<>();
    for (int i = gathering.nextSetBit(0); i >= 0; i = gathering.nextSetBit(i + 1)) {
      dockets.get(i).findings().gatherings().forEach(open -> inquiries.add(open.inquiry()));
    }
    // One at a time, as each makes every squad read its evidence.
    retrying.stream()
        .mapToObj(i -> dockets.get(i).retelling())
        .filter(Objects::nonNull)
        .limit(1)
        .forEach(inquiries::add);
    return inquiries;
  }

  /** Whether the testimony says more than an open inquiry has from its squad. */
  public boolean needs(Testimony testimony) {
    Gathering open = gatheringFor(testimony.rule(), testimony.place(), testimony.window());
    return testimony.window() == Inquiry.RETELLING || (open != null && open.gains(testimony));
  }

  /** The squads that have not answered an open inquiry at all. */
  public List<Integer> unheard(Inquiry inquiry) {
    Gathering open = gatheringFor(inquiry.rule(), inquiry.place(), inquiry.window());
    return open == null ? List.of() : open.unheard();
  }

  private @Nullable Gathering gatheringFor(int rule, int place, long window) {
    int docket = docketOf[rule][place];
    return docket == NOT_OWNED ? null : dockets.get(docket).findings().gathering(window);
  }

  /** The squads whose outlines are not enough here, so that each agent's entry is needed. */
  public RangeSet nearSquads() {
    return coverage.near(territory, NEAR_LEAD_WINDOWS * mission.windowMs());
  }

  public HotPlaces hotPlaces() {
    return hints.hotPlaces(now.nowMs());
  }

  /** The present records of an owned place's windows that have begun and are not settled. */
  public List<Verdict> open(int rule, int place) {
    return open(rule, place, Mission.NO_END);
  }

  /** The same up to a window's end, so that the last record names that window's blockers. */
  public List<Verdict> open(int rule, int place, long toMs) {
    return dockets.get(docketOf[rule][place]).open(Math.min(now.begun(), mission.windowOf(toMs)));
  }

  /** An owned place's Violations in a span that are not settled, without their blockers. */
  public List<Verdict> openViolations(Verdict.Subject span) {
    return dockets
        .get(docketOf[span.rule()][span.place()])
        .openViolations(
            mission.windowOf(span.fromMs()), Math.min(now.begun(), mission.windowOf(span.toMs())));
  }

  /** For each place, its warning if it is close to its limit when asked. They are no verdicts. */
  public Iterator<Optional<Warning>> warnings() {
    return dockets.stream().map(docket -> Optional.ofNullable(docket.warning(now))).iterator();
  }

  /** The end of an owned place's last settled window. */
  public long settledThroughMs(int rule, int place) {
    return dockets.get(docketOf[rule][place]).settledThroughMs();
  }

  /** The evidence that any record after those given so far could name or rest on. */
  public Needs needs() {
    Needs needs = new Needs();
    needs.holdFrom(mission.startOf(Math.min(keptFrom, now.ended())));
    dockets.forEach(docket -> docket.addNeeds(needs));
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
    unsaved.keepAll();
    out.now()
        .u8(VERSION)
        .signed(now.nowMs())
        .list(Arrays.asList(docketOf), (places, to) -> to.varint(places.length));
    Arrays.stream(coverage.takeChanged()).forEach(agenda::coverageChanged);
    out.now().signed(keptFrom).varint(agenda.turn()).varint(fenceWindow);
    coverage.write(out);
    limits.write(out.now());
    byte[] chores = agenda.chores();
    BitSet wasTouched = (BitSet) touched.clone();
    unsaved =
        out.later(
            dockets.size(),
            (to, i) -> {
              dockets.get(i).write(to);
              to.u8(chores[i]).bool(wasTouched.get(i));
            });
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
    coverage.restore(in, version > 1);
    limits.restore(in);
    for (int rule = 0; rule < savedPlaces.size(); rule++) {
      if (rule >= docketOf.length || savedPlaces.get(rule) > docketOf[rule].length) {
        throw new MalformedException("the shard's state has places that the mission lacks");
      }
      for (int i : Arrays.copyOf(docketOf[rule], savedPlaces.get(rule))) {
        if (i != NOT_OWNED) {
          dockets.get(i).restore(in, version);
          agenda.add(i, in.u8());
          touched.set(i, in.bool());
          index(i);
        }
      }
    }
    hints.anyMayBeHot();
  }

  private void advanceTo(long nowMs) {
    now = Calendar.at(mission, nowMs);
    coverage.lookAheadTo(mission.startOf(now.foreseen()));
  }
}
