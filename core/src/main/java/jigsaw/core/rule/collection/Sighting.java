package jigsaw.core.rule.collection;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** One collect. */
record Sighting(long timeMs, int agent, long seq) {
  void write(ByteWriter out) {
    out.varint(timeMs).varint(agent).varint(seq);
  }

  static Sighting read(ByteReader in) {
    return new Sighting(in.varint(), in.index(), in.varint());
  }
}
