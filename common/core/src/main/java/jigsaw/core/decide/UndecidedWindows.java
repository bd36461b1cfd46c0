package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** One place's settled windows that a late piece may break, with too little left to tell. */
final class UndecidedWindows {
  /** The piece bears on the windows {@code [from, to)}. */
  private record Question(long from, long to, Missing piece) {}

  private final RangeSet raised = new RangeSet();
  private final List<Question> unpublished = new ArrayList<>(0);

  /** Each window is questioned once. */
  void raise(RangeSet windows, Missing piece) {
    RangeSet fresh = windows.minus(raised);
    raised.addAll(fresh);
    for (int i = 0; i < fresh.rangeCount(); i++) {
      unpublished.add(new Question(fresh.first(i), fresh.last(i) + 1, piece));
    }
  }

  /** Lets these windows be questioned again. */
  void reopen(RangeSet windows) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      raised.remove(windows.first(i), windows.last(i));
    }
  }

  /** The first window that waits to be published, or {@link Long#MAX_VALUE}. */
  long firstWindow() {
    return unpublished.isEmpty() ? Long.MAX_VALUE : unpublished.getFirst().from();
  }

  /** Marks the Clears, as far as they are at hand. */
  void publish(
      LongUnaryOperator atHandTo,
      Recaller recaller,
      BiFunction<Long, Long, Verdict.Subject> subjectOf,
      List<Verdict> out) {
    while (!unpublished.isEmpty() && atHandTo.applyAsLong(firstWindow()) > firstWindow()) {
      Question first = unpublished.removeFirst();
      long to = Math.min(first.to(), atHandTo.applyAsLong(first.from()));
      RangeSet clear = recaller.clearAmong(RangeSet.of(first.from(), to - 1));
      for (int i = 0; i < clear.rangeCount(); i++) {
        Verdict.Subject about = subjectOf.apply(clear.first(i), clear.last(i) + 1);
        out.add(Verdict.questionedClear(about, List.of(first.piece())));
      }
      if (to < first.to()) {
        unpublished.addFirst(new Question(to, first.to(), first.piece()));
      }
    }
  }

  void write(ByteWriter out) {
    raised.write(out);
    out.list(unpublished, (one, to) -> one.piece().write(to.varint(one.from()).varint(one.to())));
  }

  void restore(ByteReader in) {
    raised.addAll(RangeSet.read(in));
    unpublished.addAll(
        in.list(from -> new Question(from.varint(), from.varint(), Missing.read(from))));
  }
}
