package jigsaw.decide.region;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.extension.DecisionListener;
import jigsaw.decide.extension.ReportSink;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.region.state.Import;
import jigsaw.decide.region.state.OutOfBoundsArea;
import jigsaw.decide.region.state.OutOfBoundsPiece;
import jigsaw.decide.settle.PlaceDeciders;

/**
 * All that one decider has to do with other regions. It is the source of their reports, it listens
 * to the decisions for what they must hear, and it keeps their places from being called Clear here.
 */
public final class Border implements DecisionListener, ConclusionPolicy {
  private final PlaceDeciders placeDeciders;
  private final FleetCoverage coverage;
  private final ReportSink sink;
  private final Exports exports;
  private final Imports imports;
  private Mission mission;

  public Border(
      Rulebook rulebook,
      PlaceDeciders placeDeciders,
      FleetCoverage coverage,
      Archive archive,
      Supplier<LaterOrders> laterOrders,
      ReportSink sink) {
    this.placeDeciders = placeDeciders;
    this.coverage = coverage;
    this.sink = sink;
    mission = rulebook.mission();
    exports = new Exports(rulebook, placeDeciders, coverage, archive, laterOrders);
    imports = new Imports(rulebook, coverage, placeDeciders);
  }

  /** Takes a part of another region's export. Any part may come at any time, and more than once. */
  public void accept(Import part) {
    imports.noteClock(part, coverage.nowMs());
    if (part.changeNumber() != mission.changeNumber()) {
      return;
    }
    long revision = coverage.revision();
    boolean inTurn = imports.advanceBy(part);
    for (Report report :
        List.of(
            inTurn ? part.report() : part.report().orderlessPart(),
            imports.allowanceForClocks(part))) {
      sink.merge(report, this::takeShare);
      report.facts().forEach(imports::keep);
    }
    for (ProvedViolation proof : part.proofs()) {
      int number = placeDeciders.numberOf(proof.rule(), proof.place());
      placeDeciders.touch(number).findings().accept(proof);
      // It may take the place of an event request, for which settling has waited.
      sink.settleAgain(number);
    }
    part.outOfBoundsPieces().forEach(coverage.folded()::add);
    coverage.folded().outOfBoundsAreas().addAll(part.outOfBoundsAreas());
    if (inTurn) {
      part.report().doubts().stream()
          .filter(Doubt::isOfCrossing)
          .forEach(placeDeciders::noteCrossing);
      imports.takeCoverage(part, sink::cover);
      if (part.hasCoverage()) {
        endOutOfBoundsPiecesFrom(part.region());
      }
    }
    placeDeciders.admitClosures(part.report().doubts(), revision);
  }

  private void endOutOfBoundsPiecesFrom(String region) {
    for (long place : coverage.folded().endOutOfBoundsPiecesFrom(region)) {
      sink.settleAgain(placeDeciders.numberOf(HotPlaces.ruleOf(place), HotPlaces.placeOf(place)));
    }
    if (coverage.folded().endOutOfBoundsAreasFrom(region)) {
      sink.settleAllAgain();
    }
  }

  /** Takes the doubt if it is a delegate's word on its region's share of a summed zone. */
  private boolean takeShare(Doubt word) {
    if (!mission.isDelegate(word.agent()) || word.isOfLatePiece()) {
      return false;
    }
    coverage.shares().accept(word);
    int number = placeDeciders.numberOf(word.rule(), word.place());
    placeDeciders.touch(number).acceptShare(word);
    sink.settleAgain(number);
    coverage.noteNews();
    return true;
  }

  /** How much of that region's export it has taken. */
  public ExportPosition importedFrom(String region) {
    return imports.heldOf(region);
  }

  /**
   * The places for which that region's coverage speaks, each a {@link
   * jigsaw.core.report.HotPlaces#key}.
   */
  public Set<Long> foldedBy(String region) {
    return coverage.folded().placesOf(region);
  }

  /** Where that region's agents have been outside their bounds, and it has yet to fold. */
  public List<OutOfBoundsPiece> awaitedOutOfBoundsPiecesFrom(String region) {
    return coverage
        .folded()
        .awaitedOutOfBoundsPieces(outOfBoundsPiece -> outOfBoundsPiece.home().equals(region));
  }

  /** That region's agents that block places here until they are guests. */
  public List<BorderNames.Log> outOfBoundsAgentsFrom(String region) {
    return coverage.folded().outOfBoundsAreas().stream()
        .filter(one -> one.home().equals(region))
        .map(OutOfBoundsArea::log)
        .toList();
  }

  /** From the first call on, it keeps {@link #exports}. See {@link ExportPosition#history}. */
  public void beginHistory(long history) {
    exports.beginHistory(history);
  }

  public Exports exports() {
    return exports;
  }

  @Override
  public boolean mayClearAt(int rule, int place) {
    return !mission.homes().isSlice() || !mission.isForeign(rule, place);
  }

  @Override
  public boolean mayProveAt(int rule, int place) {
    return mayClearAt(rule, place) || exports.mayProveAt(rule, place);
  }

  @Override
  public void beforeMerge(Report report, Predicate<Breach> exempt) {
    if (exports.isKept()) {
      exports.note(report, exempt);
    }
  }

  @Override
  public void afterMerge(Report report) {
    if (exports.isKept()) {
      exports.shares.noteMerged(report.facts());
    }
  }

  @Override
  public void onReadBack(int rule, int place) {
    if (exports.isKept()) {
      exports.shares.sum(rule, place, 0, Event.MAX_TIME_MS);
    }
  }

  @Override
  public void onTime(long nowMs) {
    exports.extendPromises(nowMs);
  }

  @Override
  public void onSettledInPart(Verdict record, long nowMs) {
    if (exports.isKept() && exports.shares.isSummed(record.rule(), record.place())) {
      exports.shares.noteSettled(record, nowMs);
    }
  }

  @Override
  public void onProvedInPart(Verdict record) {
    exports.noteShown(record);
  }

  @Override
  public void onInputDecided(long nowMs, boolean archives) {
    if (exports.isKept()) {
      exports.endInput(nowMs);
      if (archives) {
        exports.archiveOldest();
      }
    }
  }

  @Override
  public long bindsThroughMs() {
    return Math.max(exports.reachesMs(), imports.keptThroughMs());
  }

  /** Goes by a later version of the mission, once the decider has taken back what is stale. */
  public void follow(Rulebook next) {
    mission = next.mission();
    exports.follow(next);
    sink.merge(Report.of(imports.follow(next)), this::takeShare);
  }

  public void write(ByteWriter out) {
    if (mission.homes().isSlice()) {
      exports.write(out);
      imports.write(out);
    }
  }

  public void restore(ByteReader in) {
    if (mission.homes().isSlice()) {
      exports.restore(in);
      imports.restore(in);
    }
  }
}
