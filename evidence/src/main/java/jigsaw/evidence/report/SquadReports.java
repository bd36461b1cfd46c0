package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Outline;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.spec.Mission;

/**
 * Holds back those of one squad's facts that can complete no Violation, until the coverage that
 * needs them. Most are overtaken by then, so this saves most of the bytes.
 */
final class SquadReports implements FoldSink {
  private final ReportOutbox held = new ReportOutbox();

  /** The same for the facts that are {@linkplain Fact#heldUntilMs due} before that. */
  private final ReportOutbox timed = new ReportOutbox();

  private final List<Fact> notDue = new ArrayList<>();

  private final Reports reports;

  private final Consumer<Fact> urgentSightings;

  SquadReports(Reports reports, Consumer<Fact> urgentSightings) {
    this.urgentSightings = urgentSightings;
    this.reports = reports;
  }

  void sendFactsOf(HotPlaces places) {
    held.moveFacts(places, reports);
    timed.moveFacts(places, reports);
  }

  /** Passes all that is held to the next batch. */
  void release() {
    held.drainFacts(reports::addToBatch);
    timed.drainFacts(reports::addToBatch);
  }

  /** Passes on the facts that are due. Call it once a second, as their seconds end. */
  void releaseDue(long wallMs) {
    timed.drainFacts(
        fact -> {
          if (fact.heldUntilMs() <= wallMs) {
            reports.addToBatch(fact);
          } else {
            notDue.add(fact);
          }
        });
    notDue.forEach(timed::fact);
    notDue.clear();
  }

  int heldCount() {
    return held.size() + timed.size();
  }

  Stream<Fact> heldFacts() {
    return Stream.of(held, timed).flatMap(outbox -> outbox.peek().facts().stream());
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
    boolean isTimed = fact.heldUntilMs() != Mission.NO_END;
    if (reports.canWait(fact) && (!isTimed || FormatChange.HELD_TOTALS.isInUse())) {
      noteSighting(fact);
      (isTimed ? timed : held).fact(fact);
    } else if (fact.kind() != Fact.NO_KIND && reports.isFoldingBacklog()) {
      reports.addRepeat(fact);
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
