package jigsaw.evidence.report;

import java.util.function.Consumer;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Outline;
import jigsaw.core.report.ReportOutbox;

/**
 * Holds back those of one squad's facts that can complete no Violation, until the coverage that
 * needs them. Most are overtaken by then, so this saves most of the bytes.
 */
final class SquadReports implements FoldSink {
  final ReportOutbox held = new ReportOutbox();

  private final Reports reports;

  private final Consumer<Fact> urgentSightings;

  SquadReports(Reports reports, Consumer<Fact> urgentSightings) {
    this.urgentSightings = urgentSightings;
    this.reports = reports;
  }

  void sendFactsOf(HotPlaces places) {
    held.moveFacts(places, reports);
  }

  /** Passes all that is held to the next batch. */
  void release() {
    held.drainFacts(reports::addToBatch);
  }

  @Override
  public void fact(Fact fact) {
    noteSighting(fact);
    (fact instanceof Near ? held : reports).fact(fact);
  }

  private void noteSighting(Fact fact) {
    if (reports.madeBatchUrgent(fact) && fact.kind() != Fact.NO_KIND) {
      urgentSightings.accept(fact);
    }
  }

  @Override
  public void continuation(Fact fact) {
    if (reports.canWait(fact)) {
      noteSighting(fact);
      held.fact(fact);
    } else {
      fact(fact);
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    reports.doubt(doubt);
  }

  @Override
  public void breach(Breach breach) {
    reports.breach(breach);
  }

  @Override
  public void coverage(Coverage coverage) {
    release();
    reports.coverage(coverage);
  }

  @Override
  public void outline(Outline outline) {
    release();
    reports.outline(outline);
  }
}
