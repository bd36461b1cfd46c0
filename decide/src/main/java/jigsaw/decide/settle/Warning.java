package jigsaw.decide.settle;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A place that has used so much of a limit that breaks at {@code breaksAt}. It is no verdict. */
public record Warning(int rule, int place, long used, long breaksAt) {
  public void write(ByteWriter out) {
    out.varint(rule).varint(place).varint(used).varint(breaksAt);
  }

  public static Warning read(ByteReader in) {
    return new Warning(in.index(), in.index(), in.varint(), in.varint());
  }
}
