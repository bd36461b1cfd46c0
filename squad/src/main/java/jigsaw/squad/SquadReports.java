package jigsaw.squad;

import java.util.stream.Stream;
import jigsaw.core.fold.FoldExtent;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Outbox;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what one squad's fold finds, as long as that delays no verdict: continuations until
 * the coverage that needs them, and all that is not urgent while another replica speaks for the
 * squad. A fact is sent in the end unless the speaker vouches for it, and coverage never leaves
 * before either.
 */
final class SquadReports implements FoldSink {
  /** The facts and doubts that wait for the speaker's word, and what they were folded from. */
  private record SetAside(Outbox state, FoldExtent extent) {}

  private final Reports reports;
  private final Outbox heldCoverage = new Outbox();
  private Outbox held = new Outbox();
  private @Nullable SetAside setAside;
  private boolean speaking = true;
  private boolean covering = true;

  SquadReports(Reports reports) {
    this.reports = reports;
  }

  boolean isSpeaking() {
    return speaking;
  }

  /** Returns whether it has only now begun to speak. */
  boolean setSpeaking(boolean speaks) {
    boolean begins = speaks && !speaking;
    speaking = speaks;
    if (begins) {
      releaseState();
    }
    return begins;
  }

  /** Says whether it sends coverage too, and returns whether it has only now begun to. */
  boolean setCovering(boolean covers) {
    boolean begins = covers && !covering;
    covering = covers;
    return begins;
  }

  int heldCount() {
    return held.size() + (setAside == null ? 0 : setAside.state.size());
  }

  /** All that is held but coverage. */
  Stream<Report> heldState() {
    return setAside == null
        ? Stream.of(held.peek())
        : Stream.of(held.peek(), setAside.state.peek());
  }

  void sendFactsOf(HotPlaces places) {
    held.moveFacts(places, reports);
    if (setAside != null) {
      setAside.state.moveFacts(places, reports);
    }
  }

  /** Passes all that is held to the next batch. */
  void release() {
    releaseState();
    release(heldCoverage);
  }

  void releaseState() {
    if (setAside != null) {
      release(setAside.state);
      setAside = null;
    }
    release(held);
  }

  private void release(Outbox outbox) {
    if (!outbox.isEmpty()) {
      reports.addAll(outbox.take(Integer.MAX_VALUE));
    }
  }

  /** Sets aside all that is held. If the speaker never vouched for the last lot, all is sent. */
  void awaitVouch(FoldExtent folded) {
    if (setAside != null) {
      release();
    } else {
      setAside = new SetAside(held, folded);
      held = new Outbox();
    }
  }

  void onVouch(int node, PeerMessage.Vouch vouch) {
    if (setAside == null) {
      return;
    }
    if (vouch.extent().covers(setAside.extent)) {
      reports.rely(node, vouch.byShard(), setAside.state.peek());
      setAside = null;
    } else {
      release();
    }
  }

  @Override
  public void fact(Fact fact) {
    boolean leaves = !(fact instanceof Near) && (speaking || reports.isUrgent(fact));
    (leaves ? reports : held).fact(fact);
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
    // These depend on what this very fold lacks or saw first, so no other can vouch for them.
    boolean own = doubt.cause() == Missing.Cause.EXPIRED || doubt.cause() == Doubt.RULED_OUT;
    (speaking || own ? reports : held).doubt(doubt);
  }

  @Override
  public void breach(Breach breach) {
    reports.breach(breach);
  }

  @Override
  public void coverage(Coverage coverage) {
    heldCoverage.coverage(coverage);
    if (covering) {
      release();
    }
  }

  @Override
  public void outline(Outline outline) {
    heldCoverage.outline(outline);
    if (covering) {
      release();
    }
  }
}
