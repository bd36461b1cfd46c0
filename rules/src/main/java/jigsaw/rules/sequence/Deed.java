package jigsaw.rules.sequence;

import java.util.Comparator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.verdict.EventRange;

/** One event that takes a step. */
record Deed(long timeMs, int agent, long seq) {
  static final Comparator<Deed> IN_TIME =
      Comparator.comparingLong(Deed::timeMs)
          .thenComparingInt(Deed::agent)
          .thenComparingLong(Deed::seq);

  EventRange event() {
    return new EventRange(agent, seq, seq);
  }

  long second() {
    return timeMs / 1000;
  }

  void write(Columns columns, ByteWriter out) {
    columns.timeMs.write(timeMs, out);
    columns.source.write(agent, out);
    columns.seq.write(seq, out);
  }

  static Deed read(Columns columns, ByteReader in) {
    return new Deed(columns.timeMs.read(in), columns.source.readIndex(in), columns.seq.read(in));
  }
}
