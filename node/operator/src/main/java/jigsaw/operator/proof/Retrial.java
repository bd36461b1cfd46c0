package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.decide.Decider;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;
import jigsaw.operator.proof.Verifier.ExpiredException;
import jigsaw.operator.proof.Verifier.RejectedException;

/** Judges some of a bundle's claims again, with the engine that the cluster runs. */
final class Retrial {
  private final Rulebook rulebook;
  private final Mission mission;
  private final List<Verdict> claims;
  private final Decider decider;
  private final ProofFold fold;
  private final Set<Integer> agents = new TreeSet<>();

  /** The claims are of one place, in order of time. */
  Retrial(Rulebook rulebook, Predicate<Marker> unrevoked, List<Verdict> claims) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.claims = claims;
    RangeSet requested = new RangeSet();
    for (Verdict run : claims) {
      if (run.answer() == Answer.VIOLATION
          && run.rule() != Verdict.LIMITS
          && rulebook.rules().get(run.rule()).raisesEventRequests()) {
        requested.add(
            Math.max(0, run.fromMs() - mission.rules().get(run.rule()).withinMs()), run.toMs());
      }
    }
    decider = new Decider(rulebook, new Claims(claims)::isAbout);
    fold = new ProofFold(rulebook, unrevoked, requested, report -> decider.accept(0, report));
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
    long toMs = claims.getLast().toMs();
    List<Verdict> records = new ArrayList<>(decider.decide(toMs));
    // Each proof of a total may bring the next event request.
    for (int before = -1; before < records.size(); ) {
      before = records.size();
      for (EventRequest eventRequest : decider.eventRequests()) {
        eventRequest
            .squads()
            .forEach(squad -> decider.accept(fold.ofSquad(squad).respondTo(eventRequest)));
      }
      records.addAll(decider.decide(toMs));
    }
    return claims.stream().map(claim -> confirm(claim, records)).toList();
  }

  /** The claim with the events that the logs give it, if they give each window its answer. */
  private Verdict confirm(Verdict claim, List<Verdict> decided) {
    List<Verdict> records = new ArrayList<>(decided);
    if (claim.rule() != Verdict.LIMITS) {
      records.addAll(decider.view().open(claim.rule(), claim.place(), claim.toMs()));
    }
    RangeSet unconfirmed = RangeSet.of(claim.fromMs(), claim.toMs() - 1);
    List<EventRange> events = new ArrayList<>();
    Verdict reached = claim;
    for (Verdict record : records.reversed()) {
      if (record.rule() == claim.rule()
          && record.place() == claim.place()
          && unconfirmed.intersects(record.fromMs(), record.toMs() - 1)) {
        requireAnswer(claim, record);
        requireMarkedStays(record, Math.min(claim.toMs(), record.toMs()));
        unconfirmed.remove(record.fromMs(), record.toMs() - 1);
        events.addAll(record.events());
        reached = record;
      }
    }
    if (!unconfirmed.isEmpty()) {
      throw new RejectedException(
          "its logs give no verdict for the window from " + Times.format(unconfirmed.first(0)));
    }
    return reached.over(claim.fromMs(), claim.toMs(), EventRange.joined(events));
  }

  /** Anybody can cut a log after an off, and so hide the early return that ended its stay. */
  private void requireMarkedStays(Verdict reached, long toMs) {
    if (reached.answer() != Answer.VIOLATION
        || reached.rule() == Verdict.LIMITS
        || !rulebook.rules().get(reached.rule()).countsPresence()) {
      return;
    }
    for (EventRange range : reached.events()) {
      Coverage log = fold.coverage(range.agent());
      if (range.last() >= log.sealedSeq() && log.markedEndMs() < Math.min(toMs, log.offUntilMs())) {
        throw new RejectedException(
            "the log of "
                + fold.nameOf(range.agent())
                + " stops at an off, and only its next marker can show that it stayed");
      }
    }
  }

  private void requireAnswer(Verdict claim, Verdict reached) {
    if (claim.answer() == Answer.CLEAR
        ? reached.isAllClear()
        : reached.answer() == claim.answer()) {
      return;
    }
    if (reached.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED)) {
      throw new ExpiredException();
    }
    Verdict part =
        reached.over(
            Math.max(claim.fromMs(), reached.fromMs()),
            Math.min(claim.toMs(), reached.toMs()),
            reached.events());
    throw new RejectedException(
        "its logs give another answer: " + new VerdictText(mission).describe(part));
  }
}
