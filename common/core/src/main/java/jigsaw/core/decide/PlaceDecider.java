package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.decide.BreachFinder.Proof;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.retain.NeededEvidence;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of one rule and place. Windows settle in order, once nobody blocks them: an agent
 * that blocks one window blocks all later ones until it is sealed.
 */
final class PlaceDecider {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost = new LostSpans();

  /** The window after the place's last. */
  private final long endWindow;

  private final Violations violations = new Violations();
  private final UnknownRepeats announcements = new UnknownRepeats();

  private final UndecidedWindows questions = new UndecidedWindows();
  private final Resettlements reviews;
  private final Recaller recaller;
  private final Pager pager;

  /** Set while the log of a release without an archive is replayed. */
  private @Nullable LegacyPast former;

  private int decidesAs = Decider.VERSION;
  private @Nullable Blockers prepared;
  private long settledTo;

  /** Nobody blocked the windows before this one when last asked; they may wait for a recall. */
  private long unblockedTo;

  private long announcedTo;
  private int blockingSquad = FleetCoverage.NO_SQUAD;
  private int likeliestSquad;

  PlaceDecider(Rulebook rulebook, Rule rule, int place, FleetCoverage coverage, Archive archive) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.settledTo = firstWindow();
    this.endWindow = mission.windowOf(rule.span(place).toMs() - 1) + 1;
    this.findings = new BreachFinder(rule, place, settledTo);
    this.announcedTo = settledTo;
    this.reviews = new Resettlements(rule, place, coverage, findings.reserved());
    ArchivedPages past = new ArchivedPages(rulebook, rule, place, archive);
    this.pager = new Pager(rule, place, findings, lost, past);
    this.recaller = new Recaller(rule, findings, lost, past, pager);
  }

  /** See {@link Decider#decideAs}. */
  void decideAs(int version) {
    if (version >= 3 && former != null) {
      findings.leaveFormerRelease();
    }
    if (version > 3) {
      questions.reopen(findings.abandoned());
    }
    resumeAs(version);
  }

  /** The same for a state that has been decided so already. */
  void resumeAs(int version) {
    decidesAs = version;
    if (version >= 3) {
      former = null;
    } else if (former == null) {
      former = new LegacyPast(rule, rulebook.roster().squadCount(), findings, lost);
    }
  }

  void accept(Fact fact) {
    if (former == null) {
      pager.merge(fact);
    } else {
      findings.mergeAsFormerly(fact);
    }
  }

  /** What is to be read from the archive, if anything. */
  @Nullable Recall recall() {
    return recaller.recall();
  }

  void accept(Recall.Part part) {
    recaller.accept(part);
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

  long settledThroughMs() {
    return mission.startOf(settledTo);
  }

  /** The window after the last one that is Clear or broken, or 0. */
  long decidedTo() {
    long brokenTo = Math.max(findings.brokenTo(), violations.end());
    return Math.max(brokenTo, settledTo > firstWindow() ? settledTo : 0);
  }

  boolean isInForce(long window) {
    return window >= firstWindow() && window < endWindow;
  }

  private long firstWindow() {
    return Math.max(mission.firstWindow(), mission.windowOf(rule.span(place).fromMs()));
  }

  /** The squad whose coverage must change before more can settle, if any. */
  int blockingSquad() {
    return blockingSquad;
  }

  void accept(Doubt doubt) {
    boolean expired = doubt.cause() == Missing.Cause.EXPIRED;
    long to = mission.windowOf(rule.lastDoubtedMs(doubt.throughMs())) + 1;
    // Every agent raises this one, so a few are named and the rest must be cheap.
    if (expired
        && ((to <= settledTo && findings.reserved().isEmpty())
            || lost.covers(doubt.cause(), doubted(doubt, 0, to)))) {
      return;
    }

    AgentSpec agent =
        mission.rosterHistory(doubt.agent()).loosestSince(doubt.fromMs(), doubt.anchor());
    long earliestMs =
        rule.spec().scope() == RuleSpec.Scope.FLEET || wasInReachAlready(agent, doubt)
            ? 0
            : rulebook.reach().earliestMs(agent, doubt.anchor(), rule, place, doubt.throughMs());
    if (earliestMs != Reach.NEVER) {
      long from =
          Math.max(mission.windowOf(Math.max(earliestMs, doubt.fromMs())), firstAwaited(doubt, to));
      RangeSet open = doubted(doubt, from, to);
      pager.noteInputAt(doubt.fromMs());
      for (int i = 0; i < open.rangeCount(); i++) {
        lost.add(
            open.first(i),
            open.last(i) + 1,
            new Missing(
                doubt.agent(),
                expired ? 1 : doubt.seq(),
                doubt.seq(),
                doubt.fromMs(),
                doubt.cause(),
                // A mission with no tolerance keeps the very records that its stored entries gave.
                expired || mission.tolerance().isNone()
                    ? Missing.UNTOLD
                    : Math.min(mission.startOf(to), Event.MAX_TIME_MS)));
      }
    }
  }

  /** The first window before {@code to} that would have awaited the agent, however it lagged. */
  private long firstAwaited(Doubt doubt, long to) {
    long first = 0;
    long byMs = Math.min(mission.startOf(to), Event.MAX_TIME_MS);
    for (Fix anchor :
        rule.spec().scope() == RuleSpec.Scope.FLEET ? List.<Fix>of() : doubt.earlierAnchors()) {
      AgentSpec agent = mission.rosterHistory(doubt.agent()).loosestSince(anchor.timeMs());
      long earliestMs = rulebook.reach().earliestMs(agent, anchor, rule, place, byMs);
      first = Math.max(first, earliestMs == Reach.NEVER ? to : mission.windowOf(earliestMs - 1));
    }
    return first;
  }

  /**
   * Whether the agent could be here before any window that can still change. A doubt comes again
   * with each window that it lasts, and the exact distance to a detailed place is dear.
   */
  private boolean wasInReachAlready(AgentSpec agent, Doubt doubt) {
    long openFromMs = mission.startOf(Math.min(settledTo, findings.reserved().nextPresent(0)));
    return rulebook
        .reach()
        .isSurelyReached(
            agent,
            doubt.anchor(),
            rule.places().shape(place),
            Math.min(openFromMs, doubt.throughMs()));
  }

  /**
   * Takes notice of a piece that its agent had ruled out. Its facts do the rest, unless the past
   * that they would be added to is gone.
   */
  void question(Doubt piece) {
    if (former != null) {
      former.retry(piece, settledThroughMs());
      return;
    }
    long from = Math.max(firstWindow(), mission.windowOf(piece.fromMs()));
    long to = Math.min(endWindow, mission.windowOf(rule.lastDoubtedMs(piece.throughMs())) + 1);
    Missing named =
        new Missing(piece.agent(), piece.seq(), piece.seq(), piece.fromMs(), Missing.Cause.EXPIRED);
    if (piece.cause() == Doubt.RULED_OUT) {
      questions.raise(findings.unbroken().within(from, to - 1), named);
      if (decidesAs > 3) {
        questions.raise(findings.abandoned().within(from, to - 1), named);
      }
      return;
    }
    Fix at = Objects.requireNonNull(piece.anchor());
    if (!rule.places().shape(place).contains(at.latE7(), at.lonE7())) {
      return;
    }
    questions.raise(RangeSet.of(from, Math.min(to, settledTo) - 1), named);
    if (Math.max(from, settledTo) < to) {
      lost.add(Math.max(from, settledTo), to, named);
    }
  }

  void accept(EventResponse eventResponse) {
    if (eventResponse.window() != Reevaluation.RESCAN) {
      findings.accept(eventResponse);
    } else if (former != null) {
      former.accept(eventResponse, settledTo);
    }
  }

  /**
   * A reserved window has the facts of expired events already, and its own events are kept, from
   * which a replica counts a total again. Release 0.2.0 did not.
   */
  private boolean isHarmlessWhereReserved(Doubt doubt) {
    return doubt.cause() == Missing.Cause.EXPIRED
        && coverage.of(doubt.agent()).sealedSeq() >= doubt.seq()
        && !(former != null
            && rule.raisesEventRequests()
            && coverage.hasLossesInSquadOf(doubt.agent()));
  }

  /** The windows in {@code [from, to)} whose answer the doubt can still change. */
  private RangeSet doubted(Doubt doubt, long from, long to) {
    RangeSet open =
        isHarmlessWhereReserved(doubt) ? new RangeSet() : findings.reserved().within(from, to - 1);
    open.add(Math.max(settledTo, from), Math.min(to, endWindow) - 1);
    return open;
  }

  /** Adds to {@code out} what has been decided since the last call. */
  void decide(
      WindowProgress calendar, boolean mayBeUnblocked, LimitsDecider limits, List<Verdict> out) {
    WindowProgress now = calendar.before(endWindow);
    ArchivedPages.Results recalled = recaller.beginDecision();
    if (recalled != null && decidesAs > 3) {
      findings.regain(recalled.clear());
      findings.state().boundStays(coverage::of);
      findings.state().endServices();
    }
    long unprovedBefore = findings.firstUnproved();
    List<Proof> proofs =
        findings.judge(
            now.foreseen(), recalled, settledTo, window -> recaller.atHandTo(window) > window);
    for (Proof proof : proofs) {
      if (proof.from() < settledTo) {
        overturn(proof, limits, out);
      }
      if (proof.to() > settledTo) {
        violations.extend(new Proof(Math.max(proof.from(), settledTo), proof.to(), proof.events()));
      }
    }
    if (recalled != null) {
      noteTooClose(recalled.slice().judged());
    }
    if (mayBeUnblocked || findings.firstUnproved() > unprovedBefore || unblockedTo > settledTo) {
      settle(now, out);
    }
    for (Proof proof : proofs) {
      describe(
          Math.max(proof.from(), settledTo), Math.min(proof.to(), now.begun()), true, out::add);
    }
    concludeReviewed(out);
    questions.publish(
        decidesAs > 3 ? recaller::answeredTo : recaller::atHandTo, recaller, this::subject, out);
  }

  /** Ends a decision: drops what is old from memory, and asks for the next that is needed back. */
  void tidy(WindowProgress calendar) {
    boolean wasRecalled = recaller.endDecision();
    if (former != null || recaller.isWaiting()) {
      return;
    }
    WindowProgress now = calendar.before(endWindow);
    long savedBefore = pager.savedTo();
    long horizon = pager.horizon(calendar);
    noteTooCloseInMemory(0, horizon);
    pager.pageOut(horizon, wasRecalled);
    if (pager.savedTo() > Math.max(settledTo, savedBefore)) {
      violations.join(
          settledTo, savedBefore, pager.savedTo(), agent -> coverage.of(agent).sealedSeq());
    }
    long wanted = Math.min(findings.firstGathered(settledTo), questions.firstWindow());
    wanted = Math.min(wanted, reviews.due().nextPresent(0));
    recaller.ask(now.foreseen(), unblockedTo > settledTo ? Math.min(wanted, settledTo) : wanted);
  }

  /** Takes back what was proved ahead of time by agents that have since left. */
  boolean endServices(WindowProgress now) {
    boolean shortened = findings.state().endServices();
    if (shortened) {
      findings.retractFrom(now.begun());
      violations.removeFrom(now.begun());
      pager.saveAgain();
    }
    return shortened;
  }

  /** The same for the stays of release 0.2.0, which do not say what is only promised. */
  boolean trimStays(WindowProgress now) {
    findings.state().boundStays(coverage::of);
    return endServices(now);
  }

  /** Whether a window from this one on is proved broken. */
  boolean brokenFrom(long window) {
    return violations.anyFrom(window);
  }

  /** Adds the Violation of a window that has just begun, if it was proved beforehand. */
  void begin(long window, List<Verdict> out) {
    if (window >= settledTo && violations.at(window) != null) {
      describe(window, window + 1, true, out::add);
    }
  }

  /** Finds a window's blockers ahead of time, and says whether that took any work. */
  boolean prepare(long window) {
    if (prepared == null || prepared.window() != window) {
      prepared = new Blockers(rule, place, window, coverage);
    }
    return prepared.update();
  }

  /** Adds an Unknown for each overdue window that has had no record yet. */
  void announce(WindowProgress now, boolean mayBeQuiet, List<Verdict> out) {
    if (!announcements.isDue(now.overdue(), settledTo)) {
      return;
    }
    int before = out.size();
    describe(Math.max(announcedTo, settledTo), Math.min(now.overdue(), endWindow), false, out::add);
    announcedTo = now.overdue();
    if (mayBeQuiet && out.size() > before) {
      announcements.announced(mission, announcedTo, settledTo, out.getLast().missing());
    }
  }

  /** The present records of the unsettled windows before the given one, which have all begun. */
  List<Verdict> open(long to) {
    List<Verdict> records = new ArrayList<>();
    describe(settledTo, Math.min(to, endWindow), true, records::add);
    return records;
  }

  void addNeeds(NeededEvidence needs) {
    findings.addNeeds(needs);
    pager.addNeeds(needs);
  }

  /** The Violations among the unsettled windows {@code [from, to)}, without their blockers. */
  List<Verdict> openViolations(long from, long to) {
    List<Verdict> records = new ArrayList<>();
    for (long window = Math.max(from, settledTo); window < to; window = nextChange(window)) {
      Proof proof = violations.at(window);
      if (proof != null) {
        Verdict.Subject about = subject(window, Math.min(to, nextChange(window)));
        records.add(Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), List.of()));
      }
    }
    return records;
  }

  /** Every marker that is awaited has passed the window. */
  void passed(long window, boolean asVersionOne) {
    prepared = null;
    // Facts keep coming for a place that has ended.
    long bound = settledTo >= endWindow && !asVersionOne ? Long.MAX_VALUE : settledTo;
    if (former == null) {
      findings.keepFrom(Math.min(window, bound));
    } else {
      former.forgetBefore(window, bound, asVersionOne);
    }
  }

  /** Settles anew the reserved windows for which a lost agent's evidence has been found. */
  void review(List<Verdict> out) {
    reviews.findDue();
    concludeReviewed(out);
  }

  private void concludeReviewed(List<Verdict> out) {
    RangeSet reserved = findings.reserved();
    RangeSet unreviewed = reviews.due();
    for (long from = unreviewed.nextPresent(0), to;
        from != Long.MAX_VALUE;
        from = unreviewed.nextPresent(to)) {
      if (!reserved.contains(from)) {
        to = Math.min(unreviewed.nextAbsent(from), reserved.nextPresent(from));
        unreviewed.remove(from, to - 1);
        continue;
      }
      to =
          Math.min(
              recaller.readyTo(from),
              Math.min(unreviewed.nextAbsent(from), reserved.nextAbsent(from)));
      if (to == from) {
        return;
      }
      noteTooCloseInMemory(from, to);
      Losses losses = coverage.losses(rule, place, from);
      to = Math.min(to, Math.min(losses.to(), nextChange(from)));
      // A window whose total is reached waits for its proof, and is settled when that comes.
      long unproved = findings.nextUnproved(from);
      to = Math.max(from + 1, Math.min(to, unproved));
      unreviewed.remove(from, to - 1);
      if (unproved > from) {
        conclude(from, to, losses, out);
      }
    }
  }

  void forgetSettledRecords() {
    Objects.requireNonNull(former).abandon(0, settledTo);
    reviews.namedAsLost().remove(0, Integer.MAX_VALUE);
  }

  private void settle(WindowProgress now, List<Verdict> out) {
    long cap = Math.min(now.ended(), findings.firstUnproved());
    FleetCoverage.Block block = coverage.firstBlock(rule, place, settledTo, cap, likeliestSquad);
    blockingSquad = block.squad();
    if (blockingSquad != FleetCoverage.NO_SQUAD) {
      likeliestSquad = blockingSquad;
    }
    unblockedTo = block.window();
    long to = Math.min(unblockedTo, recaller.readyTo(settledTo));
    noteTooCloseInMemory(settledTo, to);
    while (settledTo < to) {
      long from = settledTo;
      Losses losses = coverage.losses(rule, place, from);
      settledTo = Math.min(to, Math.min(losses.to(), nextChange(from)));
      conclude(from, settledTo, losses, out);
    }
  }

  /** Is called as windows are settled, or leave memory. Facts that come later recall them. */
  private void noteTooCloseInMemory(long from, long to) {
    long first = Math.max(from, findings.residentFrom());
    if (first < to && !mission.tolerance().isNone()) {
      noteTooClose(RangeSet.of(first, to - 1));
    }
  }

  private void noteTooClose(RangeSet windows) {
    RangeSet closed = RangeSet.of(0, settledTo - 1).minus(findings.reserved());
    RangeSet open = findings.withoutBroken(windows).minus(closed).within(0, endWindow - 1);
    for (int i = 0; i < open.rangeCount(); i++) {
      findings.state().tooClose(open.first(i), open.last(i) + 1, decidesAs, lost::add);
    }
  }

  /** A window that the log breaks is no longer too close to call. */
  private List<Missing> lostAt(long window, @Nullable Proof proof) {
    List<Missing> missing = lost.at(window);
    return proof == null || missing.isEmpty()
        ? missing
        : missing.stream().filter(gap -> gap.cause() != Missing.Cause.TOO_CLOSE).toList();
  }

  /** Gives the settled record of windows that nobody blocks and that are all alike. */
  private void conclude(long from, long to, Losses losses, List<Verdict> out) {
    Verdict.Subject about = subject(from, to);
    Proof proof = violations.at(from);
    List<Missing> missing = lostAt(from, proof);
    if (losses.missing().isEmpty()) {
      findings.reserved().remove(from, to - 1);
    } else {
      findings.reserved().add(from, to - 1);
      losses.missing().forEach(gap -> reviews.namedAsLost().add(gap.agent(), gap.agent()));
      missing = Stream.concat(missing.stream(), losses.missing().stream()).toList();
    }
    if (former != null && proof == null && losses.missing().isEmpty()) {
      former.noteUnbroken(from, to);
    }
    if (proof != null) {
      Evidence evidence = missing.isEmpty() ? Evidence.COMPLETE : Evidence.LOST;
      out.add(Verdict.violation(about, evidence, proof.events(), missing));
      if (proof.to() <= settledTo
          && !findings.reserved().intersects(proof.from(), proof.to() - 1)) {
        violations.remove(proof);
      }
    } else if (missing.isEmpty()) {
      out.add(Verdict.clear(about, false));
    } else {
      out.add(Verdict.unknown(about, Evidence.LOST, missing, atRisk(about, missing)));
    }
  }

  /**
   * Settled windows turn out broken: a lost spool has been found, or an agent has broken its
   * limits. A Clear stays on record.
   */
  private void overturn(Proof proof, LimitsDecider limits, List<Verdict> out) {
    long end = Math.min(proof.to(), settledTo);
    RangeSet reserved = findings.reserved();
    for (long from = proof.from(), to; from < end; from = to) {
      to = Math.min(end, lost.nextChange(from));
      if (reserved.contains(from)) {
        Losses losses = coverage.losses(rule, place, from);
        to = Math.min(to, Math.min(losses.to(), reserved.nextAbsent(from)));
        violations.put(new Proof(from, to, proof.events()));
        conclude(from, to, losses, out);
        continue;
      }
      to = Math.min(to, reserved.nextPresent(from));
      Verdict.Subject about = subject(from, to);
      List<Missing> missing = lost.at(from);
      if (missing.isEmpty()) {
        out.add(Verdict.clear(about, true));
        limits.contradicted(about, proof.events());
      } else {
        out.add(Verdict.violation(about, Evidence.LOST, proof.events(), missing));
      }
    }
  }

  /** Gives the records of unsettled windows, with their blockers as they are now. */
  private void describe(long from, long to, boolean withViolations, Consumer<Verdict> out) {
    for (; from < to; from = nextChange(from)) {
      Proof proof = violations.at(from);
      if (proof == null || withViolations) {
        long last = Math.min(to, nextChange(from)) - 1;
        Verdict.Subject about = subject(from, last + 1);
        Blockers blockers =
            prepared != null && prepared.window() == last
                ? prepared
                : new Blockers(rule, place, last, coverage);
        List<Missing> missing = blockers.missing();
        missing.addAll(coverage.folding(rule, place));
        missing.addAll(coverage.losses(rule, place, last).missing());
        missing.addAll(lostAt(last, proof));
        out.accept(
            proof != null
                ? Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), missing)
                : Verdict.unknown(about, Evidence.INCOMPLETE, missing, atRisk(about, missing)));
      }
    }
  }

  private boolean atRisk(Verdict.Subject about, List<Missing> missing) {
    if (about.fromMs() < mission.startOf(findings.residentFrom())) {
      return true;
    }
    Map<Integer, PlaceState.Suspect> suspects = new TreeMap<>();
    for (Missing range : missing) {
      if (range.cause() == Missing.Cause.STRAYED
          || range.cause() == Missing.Cause.FOLDING
          || range.cause() == Missing.Cause.EXPIRED
          || range.cause() == Missing.Cause.TOO_CLOSE) {
        return true;
      }
      suspects.merge(
          range.agent(),
          new PlaceState.Suspect(range.agent(), range.sinceMs()),
          (held, next) -> next.sinceMs() < held.sinceMs() ? next : held);
    }
    return findings.state().atRisk(about.fromMs(), about.toMs(), List.copyOf(suspects.values()));
  }

  /** The first window after the given one with another proof or other lost evidence. */
  private long nextChange(long window) {
    return Math.min(lost.nextChange(window), violations.nextChange(window));
  }

  private Verdict.Subject subject(long from, long to) {
    return new Verdict.Subject(rule.index(), place, mission.startOf(from), mission.startOf(to));
  }

  void write(ByteWriter out) {
    out.varint(blockingSquad + 1L).varint(likeliestSquad);
    violations.write(out.varint(settledTo).varint(announcedTo));
    announcements.write(out);
    findings.write(out);
    lost.write(out);
    reviews.namedAsLost().write(out);
    out.bool(former != null);
    if (former != null) {
      former.writeReevaluation(out);
    }
    reviews.due().write(out.varint(unblockedTo));
    questions.write(out);
    pager.write(out);
  }

  void restore(ByteReader in, int version) {
    int squads = rulebook.roster().squadCount();
    blockingSquad = in.index(squads + 1) - 1;
    likeliestSquad = in.index(Math.max(1, squads));
    settledTo = in.varint();
    announcedTo = in.varint();
    violations.restore(in);
    if (version > 2) {
      announcements.restore(in);
    }
    findings.restore(in, version);
    lost.restore(in);
    if (version > 1) {
      reviews.namedAsLost().addAll(RangeSet.read(in));
    }
    if (version > 2 && in.bool() != (former != null)) {
      throw new MalformedException("a place was not decided as its shard was");
    }
    if (former != null && version > 1) {
      former.restoreReevaluation(in);
    }
    if (version > 2) {
      unblockedTo = in.varint();
      reviews.due().addAll(RangeSet.read(in));
      questions.restore(in);
      pager.restore(in);
    }
  }
}
