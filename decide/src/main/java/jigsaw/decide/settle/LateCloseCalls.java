package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.gaps.LostSpans;
import org.jspecify.annotations.Nullable;

/**
 * Marks one place's Clears that a late record has made too close to call. Its facts may come before
 * or after the notice of it, so its windows are looked at whenever they are at hand.
 */
final class LateCloseCalls {
  private final BreachFinder findings;
  private final UndecidedWindows questions;
  private final DoubtedWindows doubted;
  private final RangeSet watched = new RangeSet();

  LateCloseCalls(BreachFinder findings, UndecidedWindows questions, DoubtedWindows doubted) {
    this.doubted = doubted;
    this.findings = findings;
    this.questions = questions;
  }

  /** A late record bears on these windows. */
  void watch(RangeSet windows) {
    watched.addAll(windows);
    findings.judgeAgain(windows.within(0, findings.residentFrom() - 1));
  }

  /** The same for windows whose facts are at hand in this decision. */
  void watchAtHand(RangeSet windows) {
    watched.addAll(windows);
  }

  /**
   * A piece that is stamped in the next window may have happened in this one, the last settled. As
   * with an agent's own clock, the next stands in. Only if it cannot is the Clear marked.
   */
  void showInNext(long window, LostSpans lost) {
    long next = window + 1;
    if (!lost.at(window).isEmpty() || findings.isBroken(window) || findings.isBroken(next)) {
      return;
    }
    if (doubted.held().contains(window)) {
      // It is no Clear, and is weighed with this piece before it can become one.
      return;
    }
    if (window < findings.residentFrom() || next >= findings.endWindow()) {
      watch(RangeSet.of(window, window));
      return;
    }
    LostSpans close = new LostSpans();
    findings.state().nearMisses().tooClose(window, next + 1, close::add);
    if (close.at(next).isEmpty()) {
      close.at(window).forEach(piece -> lost.add(next, next + 1, piece));
    }
  }

  boolean hasAnyInMemory() {
    return !watched.isEmpty() && watched.max() >= findings.residentFrom();
  }

  /**
   * Is called once the windows in memory, and any that are read back, have been judged.
   *
   * @param closed gives the windows whose answer is final
   */
  void question(ArchivedPages.@Nullable Results readBack, Supplier<RangeSet> closed) {
    if (watched.isEmpty()) {
      return;
    }
    RangeSet atHand = watched.within(findings.residentFrom(), watched.max());
    if (readBack != null) {
      RangeSet judged = readBack.slice().judged();
      atHand.addAll(judged.minus(judged.minus(watched)));
    }
    if (atHand.isEmpty()) {
      return;
    }
    RangeSet unbroken = findings.withoutBroken(atHand.minus(atHand.minus(closed.get())));
    LostSpans close = new LostSpans();
    for (int i = 0; i < unbroken.rangeCount(); i++) {
      findings.state().nearMisses().tooClose(unbroken.first(i), unbroken.last(i) + 1, close::add);
    }
    raise(close, new LostSpans());
    for (int i = 0; i < unbroken.rangeCount(); i++) {
      GapEffect gapEffect = doubted.weigh(unbroken.first(i), unbroken.last(i) + 1);
      raise(gapEffect.unplaced(), gapEffect.close());
      raise(gapEffect.parked(), close);
    }
  }

  /** Each mark also names the other agents that take part. */
  private void raise(LostSpans causes, LostSpans others) {
    RangeSet windows = causes.windows();
    for (long from = windows.nextPresent(0), to;
        from != Long.MAX_VALUE;
        from = windows.nextPresent(to)) {
      to = Math.min(causes.nextChange(from), others.nextChange(from));
      List<Missing> named = new ArrayList<>(causes.at(from));
      for (Missing other : others.at(from)) {
        if (named.stream().noneMatch(one -> one.agent() == other.agent())) {
          named.add(other);
        }
      }
      questions.raise(RangeSet.of(from, to - 1), named);
    }
  }

  void write(ByteWriter out) {
    watched.write(out);
  }

  void restore(ByteReader in) {
    watched.addAll(RangeSet.read(in));
  }
}
