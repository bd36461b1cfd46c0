package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;
import jigsaw.operator.proof.Verifier.ExpiredException;
import jigsaw.operator.proof.Verifier.RejectedException;
import jigsaw.summary.SquadFold;

/** Judges some of a bundle's claims again, with the engine that the cluster runs. */
final class Retrial {
  private final Rulebook rulebook;
  private final Mission mission;
  private final List<Verdict> claims;
  private final Decider decider;
  private final ProofFold fold;
  private final Set<Integer> agents = new TreeSet<>();
  private final List<Verdict> decided = new ArrayList<>();

  /** By agent, the end of the last part that is left out of its log. */
  private final Map<Integer, Long> resumedMs = new HashMap<>();

  private boolean tooClose;

  /** The claims are of one place, in order of time. */
  Retrial(Rulebook rulebook, ProofTerms terms, List<Verdict> claims) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.claims = claims;
    Verdict first = claims.getFirst();
    long lookbackMs = claims.stream().mapToLong(this::lookbackOfTotalsMs).max().orElseThrow();
    // Totals are proved in order, and the events of an earlier one may have expired.
    long neededFromMs = lookbackMs == 0 ? 0 : first.fromMs() - lookbackMs;
    decider = new Decider(rulebook, new Claims(claims)::isAbout);
    fold =
        new ProofFold(
            rulebook,
            terms::isSignedByUnrevoked,
            lookbackMs == 0 ? new RangeSet() : brokenOrBehind(lookbackMs),
            report -> decider.accept(0, withUnbrokenClosures(withFactsFrom(neededFromMs, report))));
    fold.trustEachKeyUntil(terms::keyGoodUntilMs);
  }

  /** How far before the run a total can matter to it, or 0 if its rule has no totals. */
  private long lookbackOfTotalsMs(Verdict run) {
    return run.rule() != Verdict.LIMITS
            && rulebook.rules().get(run.rule()).summary().unnamedMs() > 0
        ? rulebook.rules().get(run.rule()).lookbackMs() + mission.windowMs()
        : 0;
  }

  /** The times whose events can be behind a broken window: one that is claimed, or near a claim. */
  private RangeSet brokenOrBehind(long lookbackMs) {
    RangeSet times = new RangeSet();
    long reachedMs = claims.getFirst().fromMs();
    for (Verdict run : claims) {
      boolean clear = run.answer() == Answer.CLEAR;
      times.add(
          Math.max(0, (clear ? reachedMs : run.fromMs()) - 2 * lookbackMs),
          clear ? run.fromMs() : run.toMs());
      reachedMs = run.toMs();
    }
    return times;
  }

  private static Report withFactsFrom(long fromMs, Report report) {
    return fromMs <= 0
        ? report
        : new Report(
            report.facts().stream().filter(fact -> fact.throughMs() >= fromMs).toList(),
            report.doubts(),
            report.breaches(),
            report.coverage(),
            report.outlines());
  }

  /** A {@code recovered} vouches for late records, which a part that is left out could hold. */
  private Report withUnbrokenClosures(Report report) {
    List<Doubt> doubts = new ArrayList<>();
    for (Doubt doubt : report.doubts()) {
      long fromMs = resumedMs.getOrDefault(doubt.agent(), 0L);
      if (!(doubt.terms() instanceof DoubtTerms.Recovered) || doubt.fromMs() >= fromMs) {
        doubts.add(doubt);
      } else if (doubt.throughMs() >= fromMs) {
        doubts.add(doubt.part(fromMs, doubt.throughMs(), null, List.of(), doubt.late()));
      }
    }
    return new Report(
        report.facts(), doubts, report.breaches(), report.coverage(), report.outlines());
  }

  /** Whether {@link #confirm} passed a Clear whose logs come too close to breaking the rule. */
  boolean wasTooClose() {
    return tooClose;
  }

  void add(EventBatch batch) {
    agents.add(batch.agent());
    fold.add(batch);
  }

  void add(Marker marker) {
    if (!fold.seals(marker)) {
      throw new MalformedException(
          "the events of " + fold.nameOf(marker.agent()) + " do not match this marker");
    }
  }

  void skipTo(LogBase base) {
    fold.skipTo(base);
  }

  void leaveOutThrough(Marker marker) {
    fold.leaveOutThrough(marker);
    resumedMs.put(marker.agent(), mission.endOf(marker.window()));
  }

  Coverage coverageOf(int agent) {
    return fold.coverage(agent);
  }

  private void requireSealed() {
    for (int agent : agents) {
      if (!fold.coverage(agent).received().isEmpty()) {
        throw new RejectedException("no marker seals the last events of " + fold.nameOf(agent));
      }
    }
    for (EventRange range : claims.stream().flatMap(run -> run.events().stream()).toList()) {
      if (fold.coverage(range.agent()).sealedSeq() < range.last()) {
        throw new RejectedException(
            "no marker seals event " + range.last() + " of " + fold.nameOf(range.agent()));
      }
    }
  }

  /** The claims as the logs give them. */
  List<Verdict> confirm() {
    requireSealed();
    decide();
    return claims.stream().map(this::confirm).toList();
  }

  private void decide() {
    decided.addAll(decideAll(decider, claims.getLast().toMs(), fold::ofSquad));
  }

  /** All that the decider can say by that time, with these squads to name events for it. */
  static List<Verdict> decideAll(Decider decider, long toMs, IntFunction<SquadFold> squads) {
    List<Verdict> records = new ArrayList<>(decider.decide(toMs));
    // Each proof of a total may bring the next event request.
    for (int before = -1; before < records.size(); ) {
      before = records.size();
      for (EventRequest eventRequest : decider.eventRequests()) {
        eventRequest
            .squads()
            .forEach(squad -> decider.accept(squads.apply(squad).respondTo(eventRequest)));
      }
      records.addAll(decider.decide(toMs));
    }
    return records;
  }

  /** The agents whose blinds or lost fixes stand against the claims, by the logs so far. */
  Set<Integer> doubted() {
    decide();
    Set<Integer> named = new TreeSet<>();
    for (Verdict claim : claims) {
      latest(claim, decided, RangeSet.of(claim.fromMs(), claim.toMs() - 1)).stream()
          .flatMap(record -> record.missing().stream())
          .filter(gap -> gap.cause() == Missing.Cause.BLIND || gap.cause() == Missing.Cause.NO_FIX)
          .forEach(gap -> named.add(gap.agent()));
    }
    return named;
  }

  /**
   * The agents whose logs must go further before this one's {@code recovered} counts, each with the
   * window that it must seal. A total is whole only with all that its squad did near the place, to
   * the end of the recovered span.
   */
  Map<Integer, Long> matesAwaitedBy(int agent) {
    Verdict last = claims.getLast();
    long throughMs =
        lookbackOfTotalsMs(last) == 0
            ? -1
            : decider.view().awaitedRecoveryThroughMs(last.rule(), last.place(), agent);
    Map<Integer, Long> mates = new TreeMap<>();
    if (throughMs >= last.toMs()) {
      long window = mission.windowOf(throughMs);
      Verdict then = last.over(mission.startOf(window), mission.endOf(window), List.of());
      for (int mate : Prover.neededSeqs(rulebook, then).keySet()) {
        if (rulebook.roster().squadOf(mate) == rulebook.roster().squadOf(agent)
            && mate != agent
            && fold.coverage(mate).sealedThroughMs() < then.toMs()) {
          mates.put(mate, window);
        }
      }
    }
    return mates;
  }

  /** The records that stand for these milliseconds of the claim, last first. It removes theirs. */
  private static List<Verdict> latest(Verdict claim, List<Verdict> records, RangeSet unanswered) {
    List<Verdict> latest = new ArrayList<>();
    for (Verdict record : records.reversed()) {
      if (record.rule() == claim.rule()
          && record.place() == claim.place()
          && unanswered.intersects(record.fromMs(), record.toMs() - 1)) {
        unanswered.remove(record.fromMs(), record.toMs() - 1);
        latest.add(record);
      }
    }
    return latest;
  }

  /** The claim with the events that the logs give it, if they give each window its answer. */
  private Verdict confirm(Verdict claim) {
    List<Verdict> records = new ArrayList<>(decided);
    if (claim.rule() != Verdict.LIMITS) {
      records.addAll(decider.view().open(claim.rule(), claim.place(), claim.toMs()));
    }
    RangeSet unconfirmed = RangeSet.of(claim.fromMs(), claim.toMs() - 1);
    List<EventRange> events = new ArrayList<>();
    Verdict reached = claim;
    for (Verdict record : latest(claim, records, unconfirmed)) {
      requireAnswer(claim, record);
      events.addAll(record.events());
      reached = record;
    }
    if (!unconfirmed.isEmpty()) {
      throw new RejectedException(
          "its logs give no verdict for the window from " + Times.format(unconfirmed.first(0)),
          agents);
    }
    return claim.answer() == Answer.CLEAR
        ? Verdict.clear(claim.subject(), false)
        : reached.over(claim.fromMs(), claim.toMs(), EventRange.joined(events));
  }

  /** Says why a log that stops at an off does not show the crowd that the cluster saw. */
  private void explainUnmarkedStay(Verdict claim, long toMs) {
    for (EventRange range : claim.events()) {
      Coverage log = fold.coverage(range.agent());
      if (claim.rule() != Verdict.LIMITS
          && rulebook.rules().get(claim.rule()).filter().reads().position()
          && log.markedEndMs() < Math.min(toMs, log.offUntilMs())) {
        throw new RejectedException(
            "the log of "
                + fold.nameOf(range.agent())
                + " stops at an off, and only its next marker can show that it stayed");
      }
    }
  }

  /** Says why a Clear that an earlier release proved no longer follows from the same logs. */
  private String noteOnStandDowns(Verdict claim, Verdict reached) {
    if (claim.answer() != Answer.CLEAR
        || claim.rule() == Verdict.LIMITS
        || !rulebook.rules().get(claim.rule()).filter().reads().position()) {
      return "";
    }
    long fromMs = reached.fromMs() - rulebook.rules().get(claim.rule()).lookbackMs();
    for (EventRange range : reached.events()) {
      StandDowns standDowns = mission.service(range.agent()).standDowns();
      if (standDowns.holds(fromMs) || standDowns.nextFromMs(fromMs) < reached.toMs()) {
        return ". That counts where "
            + fold.nameOf(range.agent())
            + " was while it was stood down, which releases before 0.8.0 did not."
            + " If one of them made this proof, its 'jigsaw verify' checks what the Clear meant then";
      }
    }
    return "";
  }

  private void requireAnswer(Verdict claim, Verdict reached) {
    if (claim.answer() == Answer.CLEAR
        ? reached.isAllClear()
        : reached.answer() == claim.answer()) {
      return;
    }
    // An earlier release drew that line elsewhere, and its Clears are final.
    if (claim.answer() == Answer.CLEAR
        && reached.answer() == Answer.UNKNOWN
        && reached.settled()
        && !reached.missing().isEmpty()
        && reached.missing().stream().allMatch(gap -> gap.cause() == Missing.Cause.TOO_CLOSE)) {
      tooClose = true;
      return;
    }
    explainUnmarkedStay(claim, Math.min(claim.toMs(), reached.toMs()));
    if (reached.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED)) {
      throw new ExpiredException();
    }
    Verdict part =
        reached.over(
            Math.max(claim.fromMs(), reached.fromMs()),
            Math.min(claim.toMs(), reached.toMs()),
            reached.events());
    throw new RejectedException(
        "its logs give another answer: "
            + new VerdictText(mission).describe(part).replaceAll("\n *", "; ")
            + noteOnStandDowns(claim, part),
        claim.answer() == Answer.CLEAR
            ? reached.missing().stream().map(Missing::agent).toList()
            : agents);
  }
}
