package jigsaw.summary.doubts;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;

/**
 * One agent's doubts that wait for the fix at their far end, which tells where it cannot have been.
 */
final class LaterFixes {
  /** A doubt that is dropped merely stays as wide as it was. */
  private static final int MOST_FOR_EACH_RULE = 64;

  /** Doubts of one rule that spread from one anchor, begun by the events up to {@code lastSeq}. */
  private record Waiting(Doubt doubt, long lastSeq) {}

  private final Rulebook rulebook;
  private final List<Waiting> waiting = new ArrayList<>(0);

  LaterFixes(Rulebook rulebook) {
    this.rulebook = rulebook;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void await(Doubt doubt) {
    boolean isNext = true;
    for (int i = waiting.size() - 1; i >= 0; i--) {
      Doubt held = waiting.get(i).doubt();
      // A blind may outlast the next fix, so only those in a row that end together wait as one.
      if (held.rule() == doubt.rule()
          && held.cause() == doubt.cause()
          && Objects.equals(held.anchor(), doubt.anchor())
          && (doubt.cause() != Missing.Cause.BLIND
              || held.seq() == doubt.seq()
              || (isNext
                  && held.fromMs() <= doubt.fromMs()
                  && held.throughMs() == doubt.throughMs()))) {
        Doubt both = held.through(Math.max(held.throughMs(), doubt.throughMs()), held.terms());
        waiting.set(i, new Waiting(both, Math.max(doubt.seq(), waiting.get(i).lastSeq())));
        return;
      }
      isNext &= held.rule() != doubt.rule();
    }
    while (waiting.size() >= MOST_FOR_EACH_RULE * rulebook.rules().size()) {
      waiting.removeFirst();
    }
    waiting.add(new Waiting(doubt, doubt.seq()));
  }

  /** Lets another reader of the log narrow those of its doubts that last beyond that time. */
  void handOver(long afterMs, LaterFixes other) {
    List<Waiting> lasting =
        waiting.stream().filter(one -> one.doubt().throughMs() > afterMs).toList();
    waiting.removeAll(lasting);
    other.waiting.addAll(0, lasting.stream().filter(one -> !other.waiting.contains(one)).toList());
  }

  /** Takes the log's next fix, and gives what it takes back from each doubt that has ended. */
  void accept(EventView event, Consumer<Doubt> closures) {
    Fix fix = new Fix(event.timeMs(), event.latE7(), event.lonE7());
    for (Iterator<Waiting> all = waiting.iterator(); all.hasNext(); ) {
      Waiting one = all.next();
      Doubt doubt = one.doubt();
      if (doubt.throughMs() <= fix.timeMs()) {
        all.remove();
        if (isWithinReach(doubt, event)) {
          closures.accept(
              new Doubt(
                  doubt.rule(),
                  doubt.agent(),
                  event.seq(),
                  doubt.cause(),
                  doubt.fromMs(),
                  doubt.throughMs(),
                  doubt.anchor(),
                  List.of(),
                  Doubt.ANY_PLACE,
                  false,
                  new DoubtTerms.LaterFix(doubt.seq(), one.lastSeq(), fix)));
        }
      }
    }
  }

  /**
   * No way leads to a fix that breaks the speed limit, so it would wrongly rule every place out.
   */
  private boolean isWithinReach(Doubt doubt, EventView fix) {
    StandDowns standDowns = rulebook.mission().service(doubt.agent()).standDowns();
    if (fix.timeMs() >= standDowns.promiseEndMs(doubt.fromMs())) {
      // It may have been carried there.
      return false;
    }

    Fix anchor = doubt.anchor();
    if (anchor == null) {
      return true;
    }
    AgentSpec limits =
        rulebook
            .mission()
            .rosterHistory(doubt.agent())
            .loosestDuring(anchor.timeMs(), fix.timeMs());
    return anchor.timeMs() <= fix.timeMs() && !rulebook.reach().isTooFar(limits, anchor, fix);
  }

  void write(ByteWriter out) {
    out.list(waiting, (one, to) -> one.doubt().write(to.varint(one.lastSeq())));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      long lastSeq = in.varint();
      waiting.add(new Waiting(Doubt.read(in), lastSeq));
    }
  }
}
