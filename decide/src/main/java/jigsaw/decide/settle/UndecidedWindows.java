package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** One place's settled windows that a late piece may break, with too little left to tell. */
final class UndecidedWindows {
  /** The pieces bear on the windows {@code [from, to)}. */
  private record Question(long from, long to, List<Missing> pieces) {}

  private final RangeSet raised = new RangeSet();
  private final List<Question> unpublished = new ArrayList<>(0);

  /** Each window is questioned once. */
  void raise(RangeSet windows, List<Missing> pieces) {
    RangeSet fresh = windows.minus(raised);
    raised.addAll(fresh);
    queue(fresh, pieces);
  }

  private void queue(RangeSet windows, List<Missing> pieces) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      unpublished.add(new Question(windows.first(i), windows.last(i) + 1, pieces));
    }
  }

  /** Another decider has marked the Clears {@code [from, to)}. */
  void adopt(long from, long to) {
    raised.add(from, to - 1);
    withdraw(from, to);
  }

  /** They have become Clear only now, so no earlier question is about that answer. */
  void forget(long from, long to) {
    raised.remove(from, to - 1);
    withdraw(from, to);
  }

  private void withdraw(long from, long to) {
    List<Question> waiting = List.copyOf(unpublished);
    unpublished.clear();
    for (Question one : waiting) {
      queue(RangeSet.of(one.from(), one.to() - 1).minus(RangeSet.of(from, to - 1)), one.pieces());
    }
  }

  /** The first window that waits to be published, or {@link Long#MAX_VALUE}. */
  long firstWindow() {
    return unpublished.isEmpty() ? Long.MAX_VALUE : unpublished.getFirst().from();
  }

  /** Marks the Clears, as far as they are at hand. */
  void publish(
      ArchiveLoader archiveLoader,
      DoubtedWindows doubted,
      BiFunction<Long, Long, Verdict.Subject> subjectOf,
      List<Verdict> out) {
    while (!unpublished.isEmpty() && archiveLoader.answeredTo(firstWindow()) > firstWindow()) {
      Question first = unpublished.removeFirst();
      long to = Math.min(first.to(), archiveLoader.answeredTo(first.from()));
      RangeSet clear = archiveLoader.clearAmong(RangeSet.of(first.from(), to - 1));
      // A question that names no piece comes of a rollback, and nothing lifts it.
      RangeSet exempt =
          clear.isEmpty() || first.pieces().isEmpty()
              ? new RangeSet()
              : clear.sharedWith(doubted.closedFrom(first.pieces().getFirst()));
      clear.removeAll(exempt);
      raised.removeAll(exempt);
      for (int i = 0; i < clear.rangeCount(); i++) {
        Verdict.Subject about = subjectOf.apply(clear.first(i), clear.last(i) + 1);
        out.add(Verdict.questionedClear(about, first.pieces()));
      }
      if (to < first.to()) {
        unpublished.addFirst(new Question(to, first.to(), first.pieces()));
      }
    }
  }

  void write(ByteWriter out) {
    raised.write(out);
    out.list(
        unpublished,
        (one, to) -> to.varint(one.from()).varint(one.to()).list(one.pieces(), Missing::write));
  }

  void restore(ByteReader in) {
    raised.addAll(RangeSet.read(in));
    unpublished.addAll(
        in.list(from -> new Question(from.varint(), from.varint(), from.list(Missing::read))));
  }
}
