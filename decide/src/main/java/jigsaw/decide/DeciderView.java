package jigsaw.decide;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.AgentSeal;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.LateSeals;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.SquadBounds;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.gaps.GapClosure;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;
import jigsaw.decide.settle.Warning;

/**
 * Reads a decider's state as it is now, and changes no record. Take a new one after each decision.
 */
public final class DeciderView {
  /** A fact this recent is nearly always new, and the look would cost as much as its merge. */
  private static final long SELDOM_KNOWN_MS = 2000;

  private final Mission mission;
  private final PlaceDeciders placeDeciders;
  private final LimitsDecider limits;
  private final Offenders offenders;
  private final FleetCoverage coverage;
  private final LateSeals lateSeals;
  private final WindowProgress now;

  /** The last instant of which something has crossed a border for good. */
  private final long crossedMs;

  private final ConclusionPolicy policy;

  DeciderView(
      Mission mission,
      PlaceDeciders placeDeciders,
      LimitsDecider limits,
      Offenders offenders,
      FleetCoverage coverage,
      LateSeals lateSeals,
      WindowProgress now,
      long crossedMs,
      ConclusionPolicy policy) {
    this.policy = policy;
    this.crossedMs = crossedMs;
    this.mission = mission;
    this.placeDeciders = placeDeciders;
    this.limits = limits;
    this.offenders = offenders;
    this.coverage = coverage;
    this.lateSeals = lateSeals;
    this.now = now;
  }

  /** The present records of an owned place's windows that have begun and are not settled. */
  public List<Verdict> open(int rule, int place) {
    return open(rule, place, Mission.NO_END);
  }

  /** The same up to a window's end, so that the last record names that window's blockers. */
  public List<Verdict> open(int rule, int place, long toMs) {
    List<Verdict> records =
        placeDeciders.of(rule, place).open(Math.min(now.begun(), mission.windowOf(toMs)));
    if (!policy.mayClearAt(rule, place)) {
      records.removeIf(record -> record.answer() != Answer.VIOLATION || isHidden(rule, place));
    }
    return records;
  }

  /** The same for a span, in runs whose windows are all at risk or all not. That takes longer. */
  public List<Verdict> openByRisk(Verdict.Subject span) {
    if (isHidden(span.rule(), span.place())) {
      return List.of();
    }
    return placeDeciders
        .of(span.rule(), span.place())
        .openByRisk(
            mission.windowOf(span.fromMs()), Math.min(now.begun(), mission.windowOf(span.toMs())));
  }

  /** An owned place's Violations in a span that are not settled, without their blockers. */
  public List<Verdict> openViolations(Verdict.Subject span) {
    if (isHidden(span.rule(), span.place())) {
      return List.of();
    }
    return placeDeciders
        .of(span.rule(), span.place())
        .openViolations(
            mission.windowOf(span.fromMs()), Math.min(now.begun(), mission.windowOf(span.toMs())));
  }

  private boolean isHidden(int rule, int place) {
    return !policy.mayProveAt(rule, place);
  }

  /** For each place, its warning if it is close to its limit when asked. They are no verdicts. */
  public Iterator<Optional<Warning>> warnings() {
    return placeDeciders.all().stream()
        .map(placeDecider -> Optional.ofNullable(placeDecider.warning(now)))
        .iterator();
  }

  /** Whether this shard owns the place, and an event has ever counted there or may have. */
  public boolean hasHadFacts(int rule, int place) {
    return placeDeciders.owns(rule, place) && placeDeciders.of(rule, place).hasHadFacts();
  }

  /** The end of an owned place's last settled window. */
  public long settledThroughMs(int rule, int place) {
    return placeDeciders.of(rule, place).settledThroughMs();
  }

  /**
   * The windows of an owned place whose settled records may yet be replaced, because of what agents
   * in its reach logged before that time.
   */
  public RangeSet revisableWindows(int rule, int place, long untilMs) {
    return placeDeciders
        .of(rule, place)
        .revisableWindows(untilMs, placeDeciders.awaitedClosures(rule, place));
  }

  /** Whether this shard has all that the agent could seal before that time. */
  public boolean hasHeard(int agent, long untilMs) {
    ServicePeriod service = mission.service(agent);
    long owedMs = Math.min(Math.min(untilMs, mission.endsMs()), service.leavesMs());
    return sealed(agent).throughMs() >= owedMs
        || (!service.lost() && coverage.squadMarkedThroughMs(agent) >= owedMs);
  }

  public AgentSeal sealed(int agent) {
    AgentSeal ever = coverage.sealed(agent);
    long throughMs = Math.max(ever.throughMs(), coverage.of(agent).sealedThroughMs());
    throughMs = mission.service(agent).standDowns().servesFromMs(throughMs);
    // A fence holds breaches back, and not the seals that follow them.
    return new AgentSeal(
        Math.min(throughMs, limits.unpublishedFromMs(agent)), ever.revokedThroughMs());
  }

  /**
   * The start of the first window that an owned agent had not sealed at that time, or the time
   * itself if the agent owed no marker then. Whoever had its key then could seal the rest.
   */
  public long unsealedFromMsAt(int agent, long timeMs) {
    long sealedMs = Math.max(coverage.sealed(agent).throughMs(), mission.joinsMs(agent));
    long window = mission.windowOf(Math.min(sealedMs, lateSeals.sealedMsAt(agent, timeMs)));
    return window < Math.min(mission.windowOf(timeMs), mission.lastWindow() + 1)
            && !mission.service(agent).isOverBy(mission.startOf(window))
        ? mission.startOf(window)
        : timeMs;
  }

  /** The windows in which the agent was Clear before a breach of its limits came. */
  public RangeSet overturned(int agent) {
    return limits.overturned(agent);
  }

  /** The windows in which a squad or a region may have been Clear before it gained the agent. */
  public RangeSet backdated(int agent) {
    return limits.backdated(agent);
  }

  /** When a breach of the agent's limits may have been shown and lost. See {@code LostHistory}. */
  public RangeSet unheardTimes(int agent) {
    return coverage.unheardTimes(agent);
  }

  /** The most that any replica has reported of the agent. */
  public Coverage coverageOf(int agent) {
    return coverage.of(agent);
  }

  /**
   * The start of the first window from which nothing is decided, so that the mission may change.
   */
  public long undecidedFromMs() {
    // Nothing is exported, and no import is thinned, from a fence on.
    long crossedTo =
        crossedMs == 0 ? 0 : Math.min(mission.windowOf(crossedMs) + 1, placeDeciders.fenceWindow());
    long decidedTo =
        placeDeciders.all().stream()
            .mapToLong(PlaceDecider::decidedTo)
            .reduce(Math.max(limits.decidedTo(), crossedTo), Math::max);
    return mission.startOf(Math.max(mission.firstWindow(), decidedTo));
  }

  /** The evidence that any record after those given so far could name or rest on. */
  public NeededEvidence needs() {
    NeededEvidence needs = new NeededEvidence();
    needs.limitTo(mission.changeNumber());
    needs.holdFrom(mission.startOf(now.ended()));
    coverage.addNeeds(needs);
    SquadBounds.Holds holds = coverage.squadBounds().new Holds();
    placeDeciders.all().forEach(placeDecider -> placeDecider.addNeeds(needs, holds));
    holds.addTo(needs);
    limits.addNeeds(needs);
    offenders.addNeeds(needs);
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      // No verdict waits for an agent that has left, yet its spool may still be arriving. Only its
      // own shard always hears how far it is sealed.
      if (mission.service(agent).isEverExcused() && limits.owns(agent)) {
        needs.holdFrom(agent, coverage.of(agent).sealedSeq() + 1);
      }
    }
    return needs;
  }

  /** What the report says of this shard's places, and of agents. */
  public Report ownPart(Report report) {
    return new Report(
        report.facts().stream()
            .filter(fact -> placeDeciders.owns(fact.rule(), fact.place()))
            .toList(),
        report.doubts(),
        report.breaches().stream()
            .filter(
                breach ->
                    breach.pieces() == null
                        || placeDeciders.owns(breach.pieces().rule(), breach.pieces().place()))
            .toList(),
        report.coverage(),
        report.outlines());
  }

  /** The same without the breaches that this state has, and the older facts that it has. */
  public Report withoutKnown(Report report) {
    List<Fact> facts = new ArrayList<>(report.facts().size());
    for (Fact fact : report.facts()) {
      if (placeDeciders.owns(fact.rule(), fact.place())
          && (fact.throughMs() > now.nowMs() - SELDOM_KNOWN_MS
              || !placeDeciders
                  .of(fact.rule(), fact.place())
                  .findings()
                  .state()
                  .knowsForGood(fact))) {
        facts.add(fact);
      }
    }
    List<Breach> breaches = report.breaches().stream().filter(this::isNews).toList();
    return new Report(facts, report.doubts(), breaches, report.coverage(), report.outlines());
  }

  private boolean isNews(Breach breach) {
    Breach.Pieces pieces = breach.pieces();
    return pieces == null
        ? !limits.knows(breach)
        : placeDeciders.owns(pieces.rule(), pieces.place()) && !offenders.knows(breach, pieces);
  }

  /** Whether a record may wait for it: it is a Violation, or the origin of a contradiction. */
  public boolean isUrgent(Breach news) {
    Breach.Pieces pieces = news.pieces();
    return pieces == null || pieces.fromMs() < settledThroughMs(pieces.rule(), pieces.place());
  }

  /** The end of the latest span that the agent has recovered and that does not count yet, or -1. */
  public long awaitedRecoveryThroughMs(int rule, int place, int agent) {
    return placeDeciders
        .awaitedClosures(rule, place)
        .filter(
            closure -> closure.agent() == agent && closure.terms() instanceof DoubtTerms.Recovered)
        .mapToLong(GapClosure::throughMs)
        .max()
        .orElse(-1);
  }
}
