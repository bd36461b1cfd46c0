package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.gaps.Beginnings;
import jigsaw.decide.gaps.BlindBundle;
import jigsaw.decide.gaps.BlindBundles;
import jigsaw.decide.gaps.BundleExtent;
import jigsaw.decide.gaps.BundledBlind;
import jigsaw.decide.gaps.DoubtReach;
import jigsaw.decide.gaps.Gap;
import jigsaw.decide.gaps.GapClosure;
import jigsaw.decide.gaps.LostSpans;
import org.jspecify.annotations.Nullable;

/** Finds which of one place's windows a doubt blocks, or a late piece puts in question. */
final class Doubts {

  /** A stream that lags by more has been replaced, and the next one repeats notice and facts. */
  private static final long FACTS_LAG_MS = 30_000;

  /** A rule's places, times the agents that can be blind at once near one and still recover. */
  private static final int MOST_BLIND_PAIRS = 32_768;

  private static final int LEAST_CROWD = 16;

  private Rulebook rulebook;
  private Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final BlindBundles bundles;
  private final Pager pager;
  private final Settlement settlement;
  private final UndecidedWindows questions;
  private final LateCloseCalls closeCalls;
  private Mission mission;

  // Nearly all blinds have the same terms, whose parts their gaps then share.
  private @Nullable DoubtTerms lastTerms;
  private List<DoubtTerms> lastByConcern = List.of();

  Doubts(
      Rulebook rulebook,
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      LostSpans lost,
      DoubtedWindows doubted,
      BlindBundles bundles,
      Pager pager,
      Settlement settlement,
      UndecidedWindows questions) {
    this.rulebook = rulebook;
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.findings = findings;
    this.lost = lost;
    this.doubted = doubted;
    this.bundles = bundles;
    this.pager = pager;
    this.settlement = settlement;
    this.questions = questions;
    closeCalls = new LateCloseCalls(findings, questions, doubted);
    mission = rule.mission();
  }

  void follow(Rulebook next) {
    rulebook = next;
    mission = next.mission();
    rule = next.rules().get(rule.index());
  }

  LateCloseCalls closeCalls() {
    return closeCalls;
  }

  void accept(Doubt doubt) {
    if (!bearsHere(doubt)) {
      return;
    }
    if (doubt.cause() == Missing.Cause.REVOKED_KEY) {
      questionStolenSeals(doubt);
    } else if (doubt.cause() == Missing.Cause.EXPIRED && doubt.anchor() == null) {
      noteExpired(doubt);
    } else {
      addGaps(doubt);
    }
  }

  /** A foreign place is judged by this region's own agents alone. */
  private boolean bearsHere(Doubt doubt) {
    return (doubt.place() == Doubt.ANY_PLACE || doubt.place() == place)
        && !(mission.isForeign(rule.index(), place) && mission.isGuest(doubt.agent()));
  }

  /** A delegate has no reach and no service: its region has judged by those of its agents. */
  void acceptShare(Doubt word) {
    long from = mission.windowOf(word.fromMs());
    RangeSet times = RangeSet.of(word.fromMs(), word.throughMs());
    Gap gap = Gap.of(word, word.terms(), from, times);
    long to = gap.windowsOf(times, rule).max() + 1;
    pager.noteInputAt(word.fromMs());
    doubted.add(gap, stillOpen(word, from, to));
    if (word.late() && gap.isWeighed(rule)) {
      closeCalls.watch(closed(from, to));
    } else if (word.late()) {
      questions.raise(closed(from, to), List.of(missing(word, word.seq())));
    }
  }

  private void noteExpired(Doubt doubt) {
    long to = mission.windowOf(rule.lastDoubtedMs(doubt.throughMs())) + 1;
    // Expired evidence raises a doubt for every agent, so only a few are named.
    if ((to <= settlement.settledTo() && findings.reserved().isEmpty())
        || lost.covers(doubt.cause(), stillOpen(doubt, 0, to))) {
      return;
    }
    long arrivalMs = reach().arrivalMs(doubt);
    if (arrivalMs != Reach.NEVER) {
      RangeSet open = stillOpen(doubt, mission.windowOf(arrivalMs), to);
      pager.noteInputAt(doubt.fromMs());
      for (int i = 0; i < open.rangeCount(); i++) {
        long end = open.last(i) + 1;
        lost.add(open.first(i), end, missing(doubt, 1), Beginnings.of(doubt.fromMs(), end));
      }
    }
  }

  private static Missing missing(Doubt doubt, long firstSeq) {
    return new Missing(doubt.agent(), firstSeq, doubt.seq(), doubt.fromMs(), doubt.cause());
  }

  /** One gap for all its concerns, or null if it bears on no window here. */
  private @Nullable Gap gapOf(Doubt reported) {
    long leavesMs = mission.service(reported.agent()).leavesMs();
    Doubt doubt =
        endsWithService(rule, reported.cause(), reported.fromMs(), leavesMs)
            ? reported.through(Math.min(reported.throughMs(), leavesMs - 1), reported.terms())
            : reported;
    long arrivalMs = reach().arrivalMs(doubt);
    if (arrivalMs == Reach.NEVER) {
      return null;
    }
    RangeSet times = rule.possibleTimes(doubt.agent(), place, arrivalMs, doubt.throughMs());
    boolean weighed = doubt.terms() instanceof DoubtTerms.Unplaced;
    long lastPieceMs = times.max();
    long lastMs = weighed ? rule.lastCloseMs(lastPieceMs) : rule.lastDoubtedMs(lastPieceMs);
    long to = mission.windowOf(lastMs) + 1;
    long from = Math.max(mission.windowOf(arrivalMs), reach().firstAwaited(doubt, to));
    return times.isEmpty() || from >= to ? null : Gap.of(doubt, doubt.terms(), from, times);
  }

  private void addGaps(Doubt doubt) {
    Gap whole = gapOf(doubt);
    if (whole == null) {
      return;
    }
    boolean weighed = whole.isWeighed(rule);
    long from = whole.firstWindow();
    long to = whole.end(rule);
    RangeSet open = stillOpen(doubt, from, to);
    // A replica that folds a log anew repeats all its doubts, most of which no longer matter.
    if (open.isEmpty() && !doubt.late() && !doubted.suspect().intersects(from, to - 1)) {
      return;
    }
    pager.noteInputAt(doubt.fromMs());
    if (!doubt.late() && isOneOfACrowd(whole)) {
      loseForGood(whole, open);
      return;
    }
    if (!doubt.terms().equals(lastTerms)) {
      lastTerms = doubt.terms();
      lastByConcern = Gap.byConcern(doubt.terms());
    }
    for (DoubtTerms terms : lastByConcern) {
      doubted.add(Gap.of(doubt, terms, from, whole.times()), open);
    }
    if (doubt.late() && weighed) {
      closeCalls.watch(closed(from, to));
    }
    if (doubt.late()) {
      // No facts are left to weigh a piece against in the windows that an early release abandoned.
      RangeSet questioned = weighed ? findings.abandoned().within(from, to - 1) : closed(from, to);
      long untilMs = Math.min(mission.startOf(to), Event.MAX_TIME_MS);
      questions.raise(questioned, List.of(missing(doubt, doubt.seq()).until(untilMs)));
    }
  }

  /** Takes these blinds, which the bundle has. */
  void accept(BlindBundle bundle, List<BundledBlind> blinds) {
    Doubt first = blinds.getFirst().doubt();
    Gap added = bearsHere(first) ? BundleExtent.of(blinds, mission, this::leftOf) : null;
    if (added == null) {
      return;
    }
    RangeSet open = stillOpen(first, added.firstWindow(), added.end(rule));
    if (open.isEmpty() && !doubted.suspect().intersects(added.firstWindow(), added.end(rule) - 1)) {
      return;
    }
    pager.noteInputAt(blinds.getLast().doubt().fromMs());
    for (Gap held : doubted.inMemory().gapsOf(first.agent())) {
      if (bundle.equals(bundles.of(held))) {
        Gap both = held.remaining().isEmpty() ? added : held.joined(added);
        doubted.replace(held, both.standingFor(bundle), open);
        return;
      }
    }
    if (isOneOfACrowd(added)) {
      loseForGood(added, open);
    } else {
      doubted.add(added.standingFor(bundle), open);
    }
  }

  /** The gap, less what closures have since taken from its bundle, if it has one. */
  Gap narrowed(Gap gap) {
    BlindBundle bundle = bundles.of(gap);
    if (bundle == null) {
      return gap;
    }
    RangeSet times = gap.remaining();
    return gap.narrowedTo(
        BundleExtent.of(
            bundle.blinds().subList(0, bundle.ids().lastIndexOf(gap.bundle()) + 1),
            mission,
            one ->
                times.intersects(one.doubt().fromMs(), one.doubt().throughMs())
                    ? leftOf(one)
                    : null));
  }

  /** What its closures leave of the blind here. Null if nothing, or if it has gaps of its own. */
  private @Nullable Gap leftOf(BundledBlind blind) {
    Doubt doubt = blind.doubt();
    RangeSet left = RangeSet.of(doubt.fromMs(), doubt.throughMs());
    if (!blind.recovered().isEmpty()) {
      left.removeAll(blind.recovered());
      doubted
          .awaited()
          .noticeOfRecovery(doubt.agent())
          .ifPresent(notice -> left.add(notice.fromMs(), notice.throughMs()));
    }
    Gap whole = left.isEmpty() ? null : gapOf(doubt);
    if (whole == null || isHeldApart(whole)) {
      return null;
    }
    for (Doubt fix : blind.laterFixes()) {
      GapClosure closure = closureHere(fix);
      if (closure != null) {
        left.remove(closure.fromMs(), closure.throughMs());
      }
    }
    RangeSet times = whole.times().sharedWith(left);
    return times.isEmpty() ? null : whole.during(times);
  }

  /** Another replica may have reported the blind while there were still few. */
  private boolean isHeldApart(Gap whole) {
    List<DoubtTerms> held = new ArrayList<>(0);
    for (Gap one : doubted.inMemory().gapsOf(whole.agent())) {
      if (one.isOfOneDoubtWith(whole)
          && one.bundle() == BlindBundle.NONE
          && one.cause() == whole.cause()
          && one.firstWindow() == whole.firstWindow()
          && one.times().equals(whole.times())) {
        held.add(one.terms());
      }
    }
    return !held.isEmpty() && held.containsAll(Gap.byConcern(whole.terms()));
  }

  /** A fleet that is blind all at once would fill the heap with a gap for each agent and place. */
  private boolean isOneOfACrowd(Gap gap) {
    return gap.isBlind()
        && gap.firstSeq() == gap.lastSeq()
        && doubted
            .inMemory()
            .isCrowded(
                gap.agent(),
                (gap.times().first(0) + gap.times().max()) >>> 1,
                Math.max(LEAST_CROWD, MOST_BLIND_PAIRS / rule.places().shapeCount()));
  }

  /** One span stands for many agents, so no closure and no end of a service may shorten it. */
  private void loseForGood(Gap gap, RangeSet open) {
    RareBranch.CROWD_IS_BLIND_AT_ONCE.reached();
    RangeSet left = open.minus(lost.lasting(gap.cause()));
    long untilMs = Math.min(mission.startOf(gap.end(rule)), Event.MAX_TIME_MS);
    Missing named =
        new Missing(
            gap.agent(), gap.firstSeq(), gap.lastSeq(), gap.sinceMs(), gap.cause(), untilMs);
    for (int i = 0; i < left.rangeCount(); i++) {
      lost.add(left.first(i), left.last(i) + 1, named);
    }
  }

  /** What a closing doubt takes back here, or null if nothing. It changes no state. */
  @Nullable GapClosure closureOf(Doubt doubt) {
    return doubted.concerns(GapClosure.of(doubt), pager.savedTo()) ? closureHere(doubt) : null;
  }

  /** False only if the closure can change no gap here, that of a bundle included. */
  boolean heeds(GapClosure closure) {
    return doubted.mayHaveGapSince(closure.agent(), closure.fromMs(), pager.savedTo());
  }

  private @Nullable GapClosure closureHere(Doubt doubt) {
    if (doubt.terms() instanceof DoubtTerms.LaterFix later) {
      AgentSpec agent = reach().limitsUntil(doubt, later.stampMs());
      long goneMs = rulebook.reach().latestMs(agent, later.fix(), rule, place, doubt.fromMs()) + 1;
      return goneMs > doubt.throughMs() || rule.spec().scope() == RuleSpec.Scope.FLEET
          ? null
          : new GapClosure(doubt.agent(), doubt.seq(), goneMs, doubt.throughMs(), later);
    }
    return GapClosure.of(doubt);
  }

  private DoubtReach reach() {
    return new DoubtReach(rulebook, rule, place);
  }

  /** Takes the notice of a late piece. Its windows may yet settle before its facts come. */
  void noteLatePiece(Doubt piece, long nowMs) {
    long lastMs =
        rule.lastAffectedMs(piece.throughMs() + 2000 * mission.tolerance().clockSeconds());
    long from = Math.max(findings.firstWindow(), mission.windowOf(piece.fromMs()));
    long last = mission.windowOf(Math.min(lastMs, nowMs + FACTS_LAG_MS));
    closeCalls.watch(RangeSet.of(from, Math.min(last, findings.endWindow() - 1)));
  }

  /** The windows whose answer is final. */
  RangeSet closed() {
    return closed(0, settlement.settledTo());
  }

  /** Open windows need nothing: they wait for a good key to seal the log. */
  private void questionStolenSeals(Doubt since) {
    AgentSpec agent =
        mission.rosterHistory(since.agent()).loosestSince(since.fromMs(), since.anchor());
    agent =
        coverage.of(since.agent()).disproof().widen(agent, mission, since.agent(), since.fromMs());
    boolean everywhere = rule.spec().scope() == RuleSpec.Scope.FLEET;
    long earliestMs =
        everywhere
            ? 0
            : rulebook.reach().earliestMs(agent, since.anchor(), rule, place, since.throughMs());
    long leavesMs = mission.service(since.agent()).leavesMs();
    if (earliestMs != Reach.NEVER
        && (everywhere || rule.concerns(agent))
        && !rule.possibleTimes(since.agent(), place, since.fromMs(), since.throughMs()).isEmpty()
        && since.fromMs() < leavesMs) {
      long lastMs = rule.lastCloseMs(Math.min(since.throughMs(), leavesMs - 1));
      RangeSet windows =
          RangeSet.of(
              mission.windowOf(Math.max(since.fromMs(), earliestMs - 1)), mission.windowOf(lastMs));
      questions.raise(
          windows.sharedWith(closed()), List.of(stolenKey(since.agent(), since.fromMs())));
    }
  }

  private static Missing stolenKey(int agent, long theftMs) {
    return new Missing(agent, 1, Missing.OPEN, theftMs, Missing.Cause.REVOKED_KEY);
  }

  /**
   * At least the windows before a theft from which the agent's events since then have taken doubt.
   * It changes no state.
   *
   * @param narrowedFromMs its fixes since then have narrowed nothing earlier
   */
  RangeSet closedSince(int agent, long theftMs, long narrowedFromMs) {
    long stolen = mission.windowOf(theftMs);
    RangeSet windows = doubted.awaited().recoveredSince(agent, mission.startOf(stolen), rule);
    if (doubted.mayHaveGapSince(agent, narrowedFromMs, pager.savedTo())) {
      windows.add(mission.windowOf(narrowedFromMs), stolen - 1);
    }
    return windows.within(findings.firstWindow(), Math.min(stolen, findings.endWindow()) - 1);
  }

  /** Marks those that are Clear, and keeps the others from becoming so. */
  void putBack(RangeSet windows, int agent, long theftMs) {
    RangeSet times = new RangeSet();
    for (int i = 0; i < windows.rangeCount(); i++) {
      times.add(mission.startOf(windows.first(i)), mission.endOf(windows.last(i)) - 1);
    }
    RareBranch.THEFT_PUTS_DOUBT_BACK.reached();
    Missing key = stolenKey(agent, theftMs);
    pager.noteInputAt(times.first(0));
    doubted.add(
        new Gap(
            agent,
            key.cause(),
            new DoubtTerms.Lasting(),
            key.first(),
            key.last(),
            theftMs,
            windows.first(0),
            times,
            Gap.NOTHING_CLOSED,
            BlindBundle.NONE),
        windows.minus(closed()));
    questions.raise(windows.sharedWith(closed()), List.of(key));
  }

  /** The windows in {@code [from, to)} whose answer is final. */
  private RangeSet closed(long from, long to) {
    return RangeSet.of(findings.firstWindow(), settlement.settledTo() - 1)
        .within(from, to - 1)
        .minus(findings.reserved());
  }

  /**
   * What an agent may do unrecorded, and wherever it may be, gives way to the operator's word that
   * it has left.
   */
  static boolean endsWithService(Rule rule, Missing.Cause cause, long fromMs, long leavesMs) {
    return yieldsToOrders(rule, cause) && fromMs < leavesMs && leavesMs != Mission.NO_END;
  }

  static boolean yieldsToOrders(Rule rule, Missing.Cause cause) {
    return cause == Missing.Cause.BLIND
        || ((cause == Missing.Cause.NO_FIX || cause == Missing.Cause.TOO_CLOSE)
            && rule.filter().reads().position());
  }

  /**
   * Cuts the doubts that it holds as {@link #accept} would now. Settled windows stay as they are.
   */
  void endServices() {
    lost.shorten(
        (from, to, missing, beginnings) -> {
          long leavesMs = mission.service(missing.agent()).leavesMs();
          if (!endsWithService(rule, missing.cause(), missing.sinceMs(), leavesMs)) {
            return to;
          }
          // A span is cut to the open windows, so only a later start says when the agent was in
          // reach.
          long end =
              from > settlement.settledTo() && mission.startOf(from) >= leavesMs
                  ? from
                  : mission.windowOf(rule.lastDoubtedMs(leavesMs - 1)) + 1;
          long laterTo = beginnings.isTold() ? beginnings.endOfThoseFrom(leavesMs) : to;
          return Math.max(Math.max(end, laterTo), settlement.settledTo());
        },
        mission);
  }

  /**
   * A reserved window has the facts of expired events already, and its own events are kept, from
   * which a replica counts a total again.
   */
  private boolean isHarmlessWhereReserved(Doubt doubt) {
    return doubt.cause() == Missing.Cause.EXPIRED
        && doubt.anchor() == null
        && coverage.of(doubt.agent()).sealedSeq() >= doubt.seq();
  }

  /** The windows in {@code [from, to)} whose answer the doubt can still change. */
  private RangeSet stillOpen(Doubt doubt, long from, long to) {
    RangeSet open =
        isHarmlessWhereReserved(doubt) ? new RangeSet() : findings.reserved().within(from, to - 1);
    open.add(Math.max(settlement.settledTo(), from), Math.min(to, findings.endWindow()) - 1);
    return open;
  }

  /**
   * Takes notice of a piece that its agent had ruled out. Its facts do the rest, unless the past
   * that they would be added to is gone.
   */
  void question(Doubt piece) {
    long from = Math.max(findings.firstWindow(), mission.windowOf(piece.fromMs()));
    long to =
        Math.min(findings.endWindow(), mission.windowOf(rule.lastDoubtedMs(piece.throughMs())) + 1);
    Missing named =
        new Missing(piece.agent(), piece.seq(), piece.seq(), piece.fromMs(), Missing.Cause.EXPIRED);
    if (piece.cause() == Doubt.RULED_OUT) {
      questions.raise(findings.unbroken().within(from, to - 1), List.of(named));
      questions.raise(findings.abandoned().within(from, to - 1), List.of(named));
      return;
    }
    Fix at = Objects.requireNonNull(piece.anchor());
    if (!rule.places().shape(place).contains(at.latE7(), at.lonE7())) {
      return;
    }
    questions.raise(RangeSet.of(from, Math.min(to, settlement.settledTo()) - 1), List.of(named));
    if (Math.max(from, settlement.settledTo()) < to) {
      lost.add(Math.max(from, settlement.settledTo()), to, named);
    }
  }
}
