package jigsaw.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.coverage.AgentSeal;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.LateSeals;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.extension.ReportSink;
import jigsaw.decide.settle.PlaceDeciders;

/** Gives each item of a report to the part of a {@link Decider} that keeps it. It shows nothing. */
final class ReportMerger implements ReportSink {
  /** For a report that has no coverage. */
  static final long NO_STREAM = 0;

  /** What the decider replaces as its time moves or its mission changes. */
  interface Context {
    Mission mission();

    WindowProgress now();

    LaterOrders laterOrders();

    WorkQueue workQueue();

    ConclusionPolicy policy();
  }

  private final FleetCoverage coverage;
  private final PlaceDeciders placeDeciders;
  private final LimitsDecider limits;
  private final Offenders offenders;
  private final LateSeals lateSeals;
  private final Context context;

  ReportMerger(
      FleetCoverage coverage,
      PlaceDeciders placeDeciders,
      LimitsDecider limits,
      Offenders offenders,
      LateSeals lateSeals,
      Context context) {
    this.coverage = coverage;
    this.placeDeciders = placeDeciders;
    this.limits = limits;
    this.offenders = offenders;
    this.lateSeals = lateSeals;
    this.context = context;
  }

  @Override
  public void merge(Report report, Predicate<Doubt> takenBySource) {
    merge(NO_STREAM, report, takenBySource);
  }

  void merge(long stream, Report report, Predicate<Doubt> takenBySource) {
    report.breaches().forEach(this::accept);
    List<Doubt> spreading = new ArrayList<>(0);
    for (Doubt doubt : report.doubts()) {
      if (doubt.terms().isOnlyForOtherRegions() || doubt.isOfCrossing() || wasCounted(doubt)) {
        continue;
      }
      if (takenBySource.test(doubt)) {
        continue;
      }
      if (doubt.isOfKnownPiece()) {
        question(doubt);
      } else if (doubt.isOfLatePiece()) {
        placeDeciders.noteLatePiece(doubt, context.now().nowMs());
      } else {
        spreading.add(doubt);
      }
    }
    placeDeciders.accept(spreading);
    LaterOrders laterOrders = context.laterOrders();
    report.facts().forEach(fact -> placeDeciders.accept(fact, laterOrders));
    report.coverage().forEach(entry -> cover(stream, entry));
    for (Outline outline : report.outlines()) {
      coverage.accept(stream, outline);
    }
  }

  /**
   * Whether a new fold could not add a piece to its expired second, though an earlier one has
   * sealed it. That one had counted it first, or raised this doubt itself.
   */
  private boolean wasCounted(Doubt doubt) {
    return doubt.cause() == Missing.Cause.EXPIRED
        && doubt.anchor() != null
        && coverage.sealedSeq(doubt.agent()) >= doubt.seq();
  }

  @Override
  public void cover(long stream, Coverage entry) {
    int agent = entry.agent();
    long sealedMs = coverage.sealed(agent).throughMs();
    coverage.accept(stream, entry);
    if (entry.mayRestOnStolenKey(context.mission())) {
      coverage.endStolenOff(agent);
    }
    if (coverage.sealed(agent).throughMs() > sealedMs) {
      coverage.noteNews();
      if (limits.owns(agent)) {
        lateSeals.sealedBeyond(agent, sealedMs);
      }
    }
  }

  @Override
  public void settleAgain(int number) {
    context.workQueue().add(number, WorkQueue.SETTLE);
  }

  @Override
  public void settleAllAgain() {
    context.workQueue().addToAll(WorkQueue.SETTLE);
  }

  private void accept(Breach breach) {
    Breach.Pieces pieces = breach.pieces();
    if (pieces != null) {
      if (placeDeciders.owns(pieces.rule(), pieces.place())
          && context.policy().mayClearAt(pieces.rule(), pieces.place())
          && !limits.exempts(breach)) {
        offenders.accept(breach, pieces, context.now().nowMs());
      }
      return;
    }
    AgentSeal sealed = coverage.sealed(breach.agent());
    long clearToMs = Math.max(sealed.throughMs(), sealed.revokedThroughMs());
    // No roll-up waits for an agent that has left, or is stood down.
    ServicePeriod service = context.mission().service(breach.agent());
    long breachMs = context.mission().startOf(breach.window());
    boolean left = service.isOverBy(breachMs) || service.standDowns().holds(breachMs);
    limits.accept(
        breach, left ? context.now().nowMs() : Math.min(context.now().nowMs(), clearToMs));
  }

  /**
   * Takes a piece that its agent had ruled out. Only older windows need this: all tiers still hold
   * the state of the latest, and simply add the piece.
   */
  private void question(Doubt piece) {
    Fix at = piece.anchor();
    if (at != null
        && context.mission().windowOf(piece.fromMs())
            < context.now().begun() - Rulebook.SPARE_WINDOWS) {
      placeDeciders.question(piece, at);
    }
  }
}
