package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.Losses;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.SquadBounds;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.facts.Violations;
import jigsaw.decide.gaps.AwaitedClosures;
import jigsaw.decide.gaps.BlindBundles;
import jigsaw.decide.gaps.GapBook;
import jigsaw.decide.gaps.GapClosure;
import jigsaw.decide.gaps.LostSpans;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/**
 * One rule and place. It passes input to the parts that make its verdicts, and runs them in turn.
 */
public final class PlaceDecider {
  private static final int MOST_SPARE_WINDOWS = 16;

  private Mission mission;
  private Rule rule;
  private final int place;

  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost = new LostSpans();
  private final DoubtedWindows doubted;
  private final Violations violations = new Violations();
  private final UndecidedWindows questions = new UndecidedWindows();
  private final ArchivedPages past;
  private final Pager pager;
  private final ArchiveLoader archiveLoader;
  private final OpenWindows open;
  private final Settlement settlement;
  private final Doubts doubts;
  private final SettledPromises promises;
  private final @Nullable Shortfalls shortfalls;

  PlaceDecider(
      Rulebook rulebook,
      Rule rule,
      int place,
      FleetCoverage coverage,
      BlindBundles bundles,
      Archive archive,
      LongSupplier fenceWindow) {
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    mission = rulebook.mission();

    findings = new BreachFinder(rule, place, coverage);
    doubted =
        new DoubtedWindows(
            rule, place, coverage, findings, bundles, doubtGap -> doubts().narrowed(doubtGap));
    past = new ArchivedPages(rulebook, rule, place, archive);
    pager = new Pager(rule, place, findings, lost, doubted, past);
    archiveLoader = new ArchiveLoader(rule, findings, lost, doubted, past, pager);
    open =
        new OpenWindows(
            rulebook.roster(),
            rule,
            place,
            coverage,
            findings,
            lost,
            doubted,
            violations,
            archiveLoader,
            fenceWindow);
    settlement =
        new Settlement(
            rule, place, coverage, findings, lost, doubted, violations, open, archiveLoader);
    promises = new SettledPromises(rule, findings, doubted, settlement::settledTo);
    doubts =
        new Doubts(
            rulebook,
            rule,
            place,
            coverage,
            findings,
            lost,
            doubted,
            bundles,
            pager,
            settlement,
            questions);
    shortfalls =
        rule.spec().isShortfall()
            ? new Shortfalls(
                rule, place, coverage, findings, lost, doubted, settlement, violations, doubts)
            : null;
  }

  /** Goes by a later version of the mission. It takes nothing back. */
  void follow(Rulebook next) {
    rule = next.rules().get(rule.index());
    mission = next.mission();
    findings.follow(rule);
    past.follow(next);
    doubted.follow(rule);
    pager.follow(rule);
    open.follow(next);
    settlement.follow(rule);
    doubts.follow(next);
    if (shortfalls != null) {
      shortfalls.follow(rule);
    }
  }

  /**
   * Merges the fact. Returns false if it is old, bears on a settled window through a promise, or
   * old state is due to move to the archive.
   */
  boolean accept(Fact fact) {
    boolean ends = promises.heed(fact);
    boolean live = pager.merge(fact);
    if (ends) {
      pager.saveAgain();
    }
    return live && !ends && doubted.closed().isEmpty() && !doubts.closeCalls().hasAnyInMemory();
  }

  /** What is to be read from the archive, if anything. */
  public @Nullable ArchiveRead archiveRead() {
    return archiveLoader.readBack();
  }

  public void accept(ArchiveRead.Part part, LaterOrders laterOrders) {
    archiveLoader.accept(part, laterOrders);
  }

  /** A task that any thread may run, with a way to read the archive. */
  public Function<LongFunction<byte[]>, Stream<Fact>> factsOf(RangeSet seconds) {
    List<Fact> inMemory =
        findings.state().facts(rule.index(), place, 0, Mission.NO_END).stream()
            .map(fact -> fact.under(mission.changeNumber()))
            .toList();
    Function<LongFunction<byte[]>, Stream<Fact>> archived = past.factsOf(seconds);
    return read ->
        Stream.concat(archived.apply(read), inMemory.stream())
            .filter(fact -> seconds.intersects(fact.fromMs() / 1000, fact.throughMs() / 1000));
  }

  /** Whether any event has counted here, or may have. The archive keeps facts for ever. */
  public boolean hasHadFacts() {
    return past.hasFacts()
        || !findings.state().facts(rule.index(), place, 0, Mission.NO_END).isEmpty();
  }

  public BreachFinder findings() {
    return findings;
  }

  public long hotKey() {
    return HotPlaces.key(rule.index(), place);
  }

  public @Nullable Warning warning(WindowProgress now) {
    return isInForce(mission.windowOf(now.nowMs())) && !findings.isBroken(now.begun() - 1)
        ? Warning.of(rule, place, findings.state(), now.nowMs())
        : null;
  }

  public long settledTo() {
    return settlement.settledTo();
  }

  public long settledThroughMs() {
    return mission.startOf(settlement.settledTo());
  }

  /** See {@code DeciderView.revisableWindows}. */
  public RangeSet revisableWindows(long untilMs, Stream<GapClosure> awaited) {
    long last = Math.min(mission.windowOf(untilMs - 1), mission.lastWindow());
    if (settlement.settledTo() < Math.min(last + 1, findings.endWindow())) {
      return RangeSet.of(0, last);
    }
    RangeSet windows = doubted.closed().copy();
    awaited
        .filter(closure -> closure.terms().stampMs() < untilMs)
        .forEach(closure -> windows.addAll(closure.windows(rule)));
    windows.addAll(findings.unproved());
    return windows;
  }

  /** The window after the last one that is Clear or broken, or 0. */
  public long decidedTo() {
    long brokenTo = Math.max(findings.brokenTo(), violations.end());
    return Math.max(brokenTo, decidedSettledTo());
  }

  private long decidedSettledTo() {
    return settlement.settledTo() > findings.firstWindow() ? settlement.settledTo() : 0;
  }

  public boolean isInForce(long window) {
    return window >= findings.firstWindow()
        && window < findings.endWindow()
        && window <= mission.lastWindow();
  }

  /** Whether the windows before {@code limit} need no decision. */
  public boolean staysUnbroken(long limit) {
    return shortfalls == null ? findings.staysUnbroken(limit) : findings.nextUnjudged(0) >= limit;
  }

  /** Null unless the rule has a least number. */
  public @Nullable Shortfalls shortfalls() {
    return shortfalls;
  }

  public int blockingSquad() {
    return settlement.blockingSquad();
  }

  void accept(Doubt doubt) {
    doubts.accept(doubt);
  }

  Doubts doubts() {
    return doubts;
  }

  /** Takes the doubt of a delegate. Its region has already waited for all that a closure needs. */
  public void acceptShare(Doubt word) {
    if (word.terms() instanceof DoubtTerms.Closing terms) {
      doubted.apply(
          List.of(new GapClosure(word.agent(), word.seq(), word.fromMs(), word.throughMs(), terms)),
          settlement.settledTo(),
          pager.savedTo());
    } else {
      doubts.acceptShare(word);
    }
  }

  GapBook gapsInMemory() {
    return doubted.inMemory();
  }

  AwaitedClosures awaitedClosures() {
    return doubted.awaited();
  }

  /** See {@link DoubtedWindows#admitClosures}. */
  boolean admitClosures(IntPredicate isNews) {
    return doubted.admitClosures(isNews, settlement.settledTo(), pager.savedTo());
  }

  void noteLatePiece(Doubt piece, long nowMs) {
    doubts.noteLatePiece(piece, nowMs);
  }

  /** Is called once the piece's facts are merged. */
  void noteCrossing(Doubt piece) {
    long window = mission.windowOf(piece.fromMs());
    if (window == settlement.settledTo() && window > findings.firstWindow()) {
      doubts.closeCalls().showInNext(window - 1, lost);
    }
  }

  /** Takes a piece that its agent had ruled out. */
  void question(Doubt piece) {
    doubts.question(piece);
  }

  /** No agent is to blame, so the marks name none. */
  public void questionClearsFrom(long window) {
    questions.raise(doubts.closed().within(window, Long.MAX_VALUE), List.of());
  }

  public void questionExemptions(String home, RangeSet windows) {
    RangeSet closed = doubts.closed().sharedWith(windows);
    for (long from = closed.nextPresent(0), to;
        closed.contains(from);
        from = closed.nextPresent(to)) {
      Losses losses = coverage.losses(rule, place, from);
      to = Math.min(losses.to(), closed.nextAbsent(from));
      List<Missing> unheard =
          losses.exempt().stream()
              .filter(gap -> mission.homeOfAgent(gap.agent()).equals(home))
              .toList();
      if (!unheard.isEmpty()) {
        questions.raise(RangeSet.of(from, to - 1), unheard);
      }
    }
  }

  void accept(EventResponse eventResponse) {
    findings.accept(eventResponse);
  }

  /** Takes a record that another decider has given. See {@code Decider.adopt}. */
  public void adopt(Verdict record) {
    long from = mission.windowOf(record.fromMs());
    long to = mission.windowOf(record.toMs());
    if (record.answer() == Answer.UNKNOWN && !record.settled()) {
      open.adopt(record);
      return;
    }
    // A contradiction with no events has yet to name its offender, so it must be found again.
    boolean violated = record.answer() == Answer.VIOLATION;
    boolean broken = violated || (record.contradicted() && !record.events().isEmpty());
    findings.adopt(from, to, broken);
    if (broken && record.contradicted() && shortfalls != null) {
      violations.contradicted().add(from, to - 1);
    }
    if (violated) {
      violations.remove(from, to);
      violations.extend(new ProvedRun(from, to, record.events()));
    }
    if (record.answer() == Answer.CLEAR && !record.isAllClear()) {
      questions.adopt(from, to);
    } else if (record.settled()) {
      settlement.adopt(from, to, record.missing());
      if (record.isAllClear()) {
        questions.forget(from, to);
      }
    }
    if (record.isAllClear()
        && (from < pager.savedTo() || lost.windows().intersects(from, to - 1))) {
      lost.closeGaps(from, to);
    }
  }

  /** Adds to {@code out} what has been decided since the last call. */
  public void decide(
      WindowProgress calendar, boolean mayBeUnblocked, Offenders offenders, List<Verdict> out) {
    WindowProgress now = calendar.before(findings.endWindow());
    ArchivedPages.Results readBack = archiveLoader.beginDecision();
    if (readBack != null) {
      RareBranch.ARCHIVE_IS_RECALLED.reached();
      findings.regain(readBack.clear());
      findings.state().boundStays(coverage::of);
      findings.state().endServices();
    }
    if (promises.endSealed(coverage::sealedSeq)) {
      pager.saveAgain();
    }
    long unprovedBefore = findings.firstUnproved();
    RangeSet undecidedBefore = findings.undecided();
    List<ProvedRun> proofs =
        shortfalls != null
            ? shortfalls.prove(now, mayBeUnblocked || settlement.isBehind(), readBack, out)
            : findings.judge(
                now.foreseen(),
                readBack,
                settlement.settledTo(),
                now.overdue(),
                archiveLoader::atHandTo);
    if (!undecidedBefore.isEmpty()) {
      settlement.reviewOnceDecided(undecidedBefore.minus(findings.undecided()));
    }
    for (ProvedRun proof : proofs) {
      if (proof.from() < settlement.settledTo()) {
        settlement.overturn(proof, offenders, out);
      }
      if (proof.to() > settlement.settledTo()) {
        violations.extend(
            new ProvedRun(
                Math.max(proof.from(), settlement.settledTo()), proof.to(), proof.events()));
      }
    }
    if (readBack != null) {
      settlement.noteLeaving(readBack.slice().judged());
    }
    if (mayBeUnblocked || findings.firstUnproved() > unprovedBefore || settlement.isBehind()) {
      doubted.narrowBundles(settlement.settledTo());
      settlement.settle(now, out);
    }
    for (ProvedRun proof : proofs) {
      open.showProved(
          Math.max(proof.from(), settlement.settledTo()),
          Math.min(proof.to(), now.begun()),
          now.ended(),
          out);
    }
    int reviewedFrom = out.size();
    settlement.concludeReviewed(out);
    settlement.concludeClosed(now, out);
    for (Verdict record : out.subList(reviewedFrom, out.size())) {
      if (record.isAllClear()) {
        questions.forget(mission.windowOf(record.fromMs()), mission.windowOf(record.toMs()));
      }
    }
    doubts.closeCalls().question(readBack, doubts::closed);
    questions.publish(archiveLoader, doubted, open::subject, out);
  }

  /** Ends a decision: drops what is old from memory, and asks for the next that is needed back. */
  public void tidy(WindowProgress calendar) {
    boolean wasReadBack = archiveLoader.endDecision();
    if (archiveLoader.isWaiting()) {
      return;
    }
    WindowProgress now = calendar.before(findings.endWindow());
    long savedBefore = pager.savedTo();
    long horizon = pager.horizon(calendar);
    if (horizon > findings.residentFrom()) {
      settlement.noteLeaving(RangeSet.of(findings.residentFrom(), horizon - 1));
    }
    pager.pageOut(horizon, wasReadBack);
    if (pager.savedTo() > Math.max(settlement.settledTo(), savedBefore)) {
      violations.join(
          settlement.settledTo(),
          savedBefore,
          pager.savedTo(),
          agent -> coverage.of(agent).sealedSeq());
    }
    settlement.wantFacts(now);
    long wanted = Math.min(findings.firstGathered(settlement.settledTo()), questions.firstWindow());
    wanted = Math.min(wanted, settlement.reviews().due().nextPresent(0));
    archiveLoader.ask(
        now.foreseen(), settlement.isBehind() ? Math.min(wanted, settlement.settledTo()) : wanted);
    ArchivedPages.Slice asked = past.asked();
    if (asked != null) {
      open.headroom().forget(asked.judged());
    }
  }

  /** Cuts the stays and the doubts of agents at the ends of their services. */
  public void endServices(WindowProgress now) {
    doubts.endServices();
    doubted.suspectBundles();
    endStays(now);
  }

  private boolean endStays(WindowProgress now) {
    RangeSet promised = promises.windows();
    boolean shortened = findings.state().endServices();
    if (shortened) {
      retractFrom(now.begun());
      promises.weighAgain(promised);
    }
    return shortened;
  }

  /** Takes back what held by that version of the mission, and does not by the present one. */
  public void withdraw(LaterOrders laterOrders, int changeNumber, WindowProgress now) {
    pager.withdraw(laterOrders, changeNumber);
    RangeSet promised = promises.windows();
    if (findings.state().withdraw(laterOrders, changeNumber)) {
      retractFrom(now.begun());
      promises.weighAgain(promised);
    }
  }

  /** Judges anew the windows from this one on, of which no Violation has been given. */
  public void retractFrom(long window) {
    RareBranch.FORESEEN_PROOF_IS_RETRACTED.reached();
    findings.retractFrom(window);
    violations.remove(window, Long.MAX_VALUE);
    pager.saveAgain();
  }

  /** Cuts the stays of release 0.2.0, which do not say what is only promised. */
  public boolean trimStays(WindowProgress now) {
    findings.state().boundStays(coverage::of);
    return endStays(now);
  }

  /** Whether a window from this one on is proved broken. */
  public boolean brokenFrom(long window) {
    return violations.anyFrom(window);
  }

  /** Adds the Violation of a window that has just begun, if it was proved beforehand. */
  public void begin(long window, List<Verdict> out) {
    if (window >= settlement.settledTo()) {
      open.begin(window, out);
    }
  }

  public void announce(WindowProgress now, List<Verdict> out) {
    open.announce(now, settlement.settledTo(), out);
  }

  public List<Verdict> openViolations(long from, long to) {
    return open.openViolations(Math.max(from, settlement.settledTo()), to);
  }

  /** The present records of the unsettled windows before the given one, which have all begun. */
  public List<Verdict> open(long to) {
    List<Verdict> records = new ArrayList<>();
    open.describe(settlement.settledTo(), Math.min(to, findings.endWindow()), true, records::add);
    return records;
  }

  /** The same for the windows {@code [from, to)}, in runs that share {@code atRisk}. */
  public List<Verdict> openByRisk(long from, long to) {
    List<Verdict> records = new ArrayList<>();
    open.describeByRisk(
        Math.max(from, settlement.settledTo()), Math.min(to, findings.endWindow()), records::add);
    return records;
  }

  public void addNeeds(NeededEvidence needs, SquadBounds.Holds holds) {
    LongConsumer nearby =
        fromMs -> holds.add(rule.spec(), rule.places().shape(place).box(), fromMs);
    findings.addNeeds(needs, nearby);
    pager.addNeeds(nearby);
  }

  /** Every marker that is awaited has passed the window. */
  public void passed(long window) {

    open.reviewRisks(settlement.settledTo());
    // Facts keep coming for a place that has ended.
    boolean ended = settlement.settledTo() >= findings.endWindow();
    findings.keepFrom(ended ? window : Math.min(window, settlement.settledTo()));
    // An agent that is silent for longer holds back only the places that it blocks.
    findings.keepFrom(
        (ended ? mission.windowOf(coverage.nowMs()) : settlement.settledTo()) - MOST_SPARE_WINDOWS);
  }

  /** Notes the reserved windows for which a lost agent's evidence has been found. */
  public void findReviews() {
    settlement.reviews().findDue();
  }

  /**
   * The same, and settles them anew. A shortfall must be tried first, so it waits for a decision.
   */
  public void review(List<Verdict> out) {
    findReviews();
    if (shortfalls == null) {
      settlement.concludeReviewed(out);
    }
  }

  void write(ByteWriter out) {
    settlement.write(out);
    open.write(out);
    findings.write(out, settlement.settledTo());
    lost.write(out);
    settlement.reviews().namedAsLost().write(out);

    settlement.writePending(out);
    questions.write(out);
    pager.write(out);
    doubts.closeCalls().write(out);
    lost.writeRevisions(out);
    doubted.write(out);
    open.headroom().write(out);
    Optional.ofNullable(shortfalls).ifPresent(own -> own.write(out));
  }

  void restore(ByteReader in, int squadCount) {
    settlement.restore(in, squadCount);
    open.restore(in);
    findings.restore(in);
    lost.restore(in);
    settlement.reviews().namedAsLost().addAll(RangeSet.read(in));
    settlement.restorePending(in);
    questions.restore(in);
    pager.restore(in);
    doubts.closeCalls().restore(in);
    lost.restoreRevisions(in);
    doubted.restore(in);
    open.headroom().restore(in);
    Optional.ofNullable(shortfalls).ifPresent(own -> own.restore(in));
  }
}
