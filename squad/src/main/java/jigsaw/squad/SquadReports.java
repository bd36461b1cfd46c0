package jigsaw.squad;

import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Outbox;

/**
 * Holds back what one squad's fold finds, as long as that delays no verdict: continuations until
 * the coverage that needs them, and all that is not urgent while another replica speaks for the
 * squad. Everything is sent in the end, and coverage never leaves before what was held with it.
 */
final class SquadReports implements FoldSink {
  private final Reports reports;
  private final Outbox held = new Outbox();
  private boolean speaking = true;

  SquadReports(Reports reports) {
    this.reports = reports;
  }

  Outbox held() {
    return held;
  }

  boolean isSpeaking() {
    return speaking;
  }

  /** Returns whether it has only now begun to speak. */
  boolean setSpeaking(boolean speaks) {
    boolean begins = speaks && !speaking;
    speaking = speaks;
    if (begins) {
      release();
    }
    return begins;
  }

  /** Passes all that is held to the next batch. */
  void release() {
    if (!held.isEmpty()) {
      reports.addAll(held.take(Integer.MAX_VALUE));
    }
  }

  @Override
  public void fact(Fact fact) {
    (speaking || reports.isUrgent(fact) ? reports : held).fact(fact);
  }

  @Override
  public void continuation(Fact fact) {
    if (reports.canWait(fact)) {
      held.fact(fact);
    } else {
      fact(fact);
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    (speaking ? reports : held).doubt(doubt);
  }

  @Override
  public void breach(Breach breach) {
    reports.breach(breach);
  }

  @Override
  public void coverage(Coverage coverage) {
    held.coverage(coverage);
    if (speaking) {
      release();
    }
  }
}
