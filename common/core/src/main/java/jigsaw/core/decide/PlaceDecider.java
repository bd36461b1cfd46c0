package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.BreachFinder.Proof;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Hindsight;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.retain.NeededEvidence;
import jigsaw.core.retain.SquadBounds;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One rule and place. It passes input to the parts that make its verdicts, and runs them in turn.
 */
final class PlaceDecider {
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
  private final Recaller recaller;
  private final OpenWindows open;
  private final Settlement settlement;
  private final Doubts doubts;
  private final SettledPromises promises;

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
            rule, place, coverage, findings, bundles, spell -> doubts().narrowed(spell));
    past = new ArchivedPages(rulebook, rule, place, archive);
    pager = new Pager(rule, place, findings, lost, doubted, past);
    recaller = new Recaller(rule, findings, lost, doubted, past, pager);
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
            recaller,
            fenceWindow);
    settlement =
        new Settlement(rule, place, coverage, findings, lost, doubted, violations, open, recaller);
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
    return live && !ends && doubted.lifted().isEmpty() && !doubts.closeCalls().hasAnyInMemory();
  }

  /** What is to be read from the archive, if anything. */
  @Nullable Recall recall() {
    return recaller.recall();
  }

  void accept(Recall.Part part, Hindsight hindsight) {
    recaller.accept(part, hindsight);
  }

  /** A task that any thread may run, with a way to read the archive. */
  Function<LongFunction<byte[]>, Stream<Fact>> factsOf(RangeSet seconds) {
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
  boolean hasHadFacts() {
    return past.hasFacts()
        || !findings.state().facts(rule.index(), place, 0, Mission.NO_END).isEmpty();
  }

  BreachFinder findings() {
    return findings;
  }

  long hotKey() {
    return HotPlaces.key(rule.index(), place);
  }

  @Nullable Warning warning(WindowProgress now) {
    PlaceState.Usage usage = findings.state().usage(now.nowMs());
    return usage.close() && !findings.isBroken(now.begun() - 1)
        ? new Warning(rule.index(), place, usage.used(), usage.breaksAt())
        : null;
  }

  long settledTo() {
    return settlement.settledTo();
  }

  long settledThroughMs() {
    return mission.startOf(settlement.settledTo());
  }

  /** See {@link DeciderView#revisableWindows}. */
  RangeSet revisableWindows(long untilMs, Stream<Lift> awaited) {
    long last = Math.min(mission.windowOf(untilMs - 1), mission.lastWindow());
    if (settlement.settledTo() < Math.min(last + 1, findings.endWindow())) {
      return RangeSet.of(0, last);
    }
    RangeSet windows = doubted.lifted().copy();
    awaited
        .filter(lift -> lift.terms().stampMs() < untilMs)
        .forEach(lift -> windows.addAll(lift.windows(rule)));
    windows.addAll(findings.unproved());
    return windows;
  }

  /** The window after the last one that is Clear or broken, or 0. */
  long decidedTo() {
    long brokenTo = Math.max(findings.brokenTo(), violations.end());
    return Math.max(brokenTo, decidedSettledTo());
  }

  private long decidedSettledTo() {
    return settlement.settledTo() > findings.firstWindow() ? settlement.settledTo() : 0;
  }

  boolean isInForce(long window) {
    return window >= findings.firstWindow()
        && window < findings.endWindow()
        && window <= mission.lastWindow();
  }

  int blockingSquad() {
    return settlement.blockingSquad();
  }

  void accept(Doubt doubt) {
    doubts.accept(doubt);
  }

  Doubts doubts() {
    return doubts;
  }

  /** Takes the doubt of a delegate. Its region has already waited for all that a lift needs. */
  void acceptShare(Doubt word) {
    if (word.terms() instanceof DoubtTerms.Lifting terms) {
      doubted.apply(
          List.of(new Lift(word.agent(), word.seq(), word.fromMs(), word.throughMs(), terms)),
          settlement.settledTo(),
          pager.savedTo());
    } else {
      doubts.acceptShare(word);
    }
  }

  SpellBook spellsInMemory() {
    return doubted.inMemory();
  }

  AwaitedLifts awaitedLifts() {
    return doubted.awaited();
  }

  /** See {@link DoubtedWindows#admitLifts}. */
  boolean admitLifts(IntPredicate isNews) {
    return doubted.admitLifts(isNews, settlement.settledTo(), pager.savedTo());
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
  void questionClearsFrom(long window) {
    questions.raise(doubts.closed().within(window, Long.MAX_VALUE), List.of());
  }

  void questionExcuses(String home, RangeSet windows) {
    RangeSet closed = doubts.closed().sharedWith(windows);
    for (long from = closed.nextPresent(0), to;
        closed.contains(from);
        from = closed.nextPresent(to)) {
      Losses losses = coverage.losses(rule, place, from);
      to = Math.min(losses.to(), closed.nextAbsent(from));
      List<Missing> unheard =
          losses.excused().stream()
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

  /** Takes a record that another decider has given. See {@link Decider#adopt}. */
  void adopt(Verdict record) {
    long from = mission.windowOf(record.fromMs());
    long to = mission.windowOf(record.toMs());
    if (record.answer() == Answer.UNKNOWN && !record.settled()) {
      open.adopt(record);
      return;
    }
    // A contradiction with no events has yet to name its offender, so it must be found again.
    boolean violated = record.answer() == Answer.VIOLATION;
    findings.adopt(from, to, violated || (record.contradicted() && !record.events().isEmpty()));
    if (violated) {
      violations.remove(from, to);
      violations.extend(new Proof(from, to, record.events()));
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
      lost.lift(from, to);
    }
  }

  /** Adds to {@code out} what has been decided since the last call. */
  void decide(
      WindowProgress calendar, boolean mayBeUnblocked, Offenders offenders, List<Verdict> out) {
    WindowProgress now = calendar.before(findings.endWindow());
    ArchivedPages.Results recalled = recaller.beginDecision();
    if (recalled != null) {
      RareBranch.ARCHIVE_IS_RECALLED.reached();
      findings.regain(recalled.clear());
      findings.state().boundStays(coverage::of);
      findings.state().endServices();
    }
    if (promises.endSealed(coverage::sealedSeq)) {
      pager.saveAgain();
    }
    long unprovedBefore = findings.firstUnproved();
    List<Proof> proofs =
        findings.judge(
            now.foreseen(), recalled, settlement.settledTo(), now.overdue(), recaller::atHandTo);
    for (Proof proof : proofs) {
      if (proof.from() < settlement.settledTo()) {
        settlement.overturn(proof, offenders, out);
      }
      if (proof.to() > settlement.settledTo()) {
        violations.extend(
            new Proof(Math.max(proof.from(), settlement.settledTo()), proof.to(), proof.events()));
      }
    }
    if (recalled != null) {
      settlement.noteLeaving(recalled.slice().judged());
    }
    if (mayBeUnblocked || findings.firstUnproved() > unprovedBefore || settlement.isBehind()) {
      doubted.narrowBundles(settlement.settledTo());
      settlement.settle(now, out);
    }
    for (Proof proof : proofs) {
      open.describe(
          Math.max(proof.from(), settlement.settledTo()),
          Math.min(proof.to(), now.begun()),
          true,
          out::add);
    }
    int reviewedFrom = out.size();
    settlement.concludeReviewed(out);
    settlement.concludeLifted(now, out);
    for (Verdict record : out.subList(reviewedFrom, out.size())) {
      if (record.isAllClear()) {
        questions.forget(mission.windowOf(record.fromMs()), mission.windowOf(record.toMs()));
      }
    }
    doubts.closeCalls().question(recalled, doubts::closed);
    questions.publish(recaller, doubted, open::subject, out);
  }

  /** Ends a decision: drops what is old from memory, and asks for the next that is needed back. */
  void tidy(WindowProgress calendar) {
    boolean wasRecalled = recaller.endDecision();
    if (recaller.isWaiting()) {
      return;
    }
    WindowProgress now = calendar.before(findings.endWindow());
    long savedBefore = pager.savedTo();
    long horizon = pager.horizon(calendar);
    if (horizon > findings.residentFrom()) {
      settlement.noteLeaving(RangeSet.of(findings.residentFrom(), horizon - 1));
    }
    pager.pageOut(horizon, wasRecalled);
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
    recaller.ask(
        now.foreseen(), settlement.isBehind() ? Math.min(wanted, settlement.settledTo()) : wanted);
    ArchivedPages.Slice asked = past.asked();
    if (asked != null) {
      open.headroom().forget(asked.judged());
    }
  }

  /** Cuts the stays and the doubts of agents at the ends of their services. */
  void endServices(WindowProgress now) {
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
  void withdraw(Hindsight hindsight, int changeNumber, WindowProgress now) {
    pager.withdraw(hindsight, changeNumber);
    RangeSet promised = promises.windows();
    if (findings.state().withdraw(hindsight, changeNumber)) {
      retractFrom(now.begun());
      promises.weighAgain(promised);
    }
  }

  /** Judges anew the windows from this one on, of which no Violation has been given. */
  void retractFrom(long window) {
    RareBranch.FORESEEN_PROOF_IS_RETRACTED.reached();
    findings.retractFrom(window);
    violations.remove(window, Long.MAX_VALUE);
    pager.saveAgain();
  }

  /** Cuts the stays of release 0.2.0, which do not say what is only promised. */
  boolean trimStays(WindowProgress now) {
    findings.state().boundStays(coverage::of);
    return endStays(now);
  }

  /** Whether a window from this one on is proved broken. */
  boolean brokenFrom(long window) {
    return violations.anyFrom(window);
  }

  /** Adds the Violation of a window that has just begun, if it was proved beforehand. */
  void begin(long window, List<Verdict> out) {
    if (window >= settlement.settledTo()) {
      open.begin(window, out);
    }
  }

  boolean prepare(long window) {
    return open.prepare(window);
  }

  void announce(WindowProgress now, List<Verdict> out) {
    open.announce(now, settlement.settledTo(), out);
  }

  List<Verdict> openViolations(long from, long to) {
    return open.openViolations(Math.max(from, settlement.settledTo()), to);
  }

  /** The present records of the unsettled windows before the given one, which have all begun. */
  List<Verdict> open(long to) {
    List<Verdict> records = new ArrayList<>();
    open.describe(settlement.settledTo(), Math.min(to, findings.endWindow()), true, records::add);
    return records;
  }

  /** The same for the windows {@code [from, to)}, in runs that share {@code atRisk}. */
  List<Verdict> openByRisk(long from, long to) {
    List<Verdict> records = new ArrayList<>();
    open.describeByRisk(
        Math.max(from, settlement.settledTo()), Math.min(to, findings.endWindow()), records::add);
    return records;
  }

  void addNeeds(NeededEvidence needs, SquadBounds.Holds holds) {
    LongConsumer nearby =
        fromMs -> holds.add(rule.spec(), rule.places().shape(place).box(), fromMs);
    findings.addNeeds(needs, nearby);
    pager.addNeeds(nearby);
  }

  /** Every marker that is awaited has passed the window. */
  void passed(long window) {
    open.dropPrepared();
    open.reviewRisks(settlement.settledTo());
    // Facts keep coming for a place that has ended.
    boolean ended = settlement.settledTo() >= findings.endWindow();
    findings.keepFrom(ended ? window : Math.min(window, settlement.settledTo()));
    // An agent that is silent for longer holds back only the places that it blocks.
    findings.keepFrom(
        (ended ? mission.windowOf(coverage.nowMs()) : settlement.settledTo()) - MOST_SPARE_WINDOWS);
  }

  /** Notes the reserved windows for which a lost agent's evidence has been found. */
  void findReviews() {
    settlement.reviews().findDue();
  }

  /** The same, and settles them anew. */
  void review(List<Verdict> out) {
    findReviews();
    settlement.concludeReviewed(out);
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
  }
}
