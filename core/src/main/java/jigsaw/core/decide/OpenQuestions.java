package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;

/** One place's settled windows that a late piece may break, with too little left to tell. */
final class OpenQuestions {
  /** The piece bears on the windows {@code [from, to)}. */
  record Question(long from, long to, Missing piece) {}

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

  boolean isEmpty() {
    return unpublished.isEmpty();
  }

  Question first() {
    return unpublished.getFirst();
  }

  /** The first question is dealt with up to that window. */
  void advanceTo(long window) {
    Question first = unpublished.removeFirst();
    if (window < first.to()) {
      unpublished.addFirst(new Question(window, first.to(), first.piece()));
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
