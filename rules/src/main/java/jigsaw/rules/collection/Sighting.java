package jigsaw.rules.collection;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Renumbering;

/** One collect. */
record Sighting(long timeMs, int agent, long seq) {
  Sighting renumbered(Renumbering to) {
    return new Sighting(timeMs, to.agent(agent), seq);
  }

  void write(Columns columns, ByteWriter out) {
    columns.timeMs.write(timeMs, out);
    columns.source.write(agent, out);
    columns.seq.write(seq, out);
  }

  static Sighting read(Columns columns, ByteReader in) {
    return new Sighting(
        columns.timeMs.read(in), columns.source.readIndex(in), columns.seq.read(in));
  }
}
