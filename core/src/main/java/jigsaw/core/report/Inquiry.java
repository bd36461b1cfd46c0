package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** Asks squads which events make up their totals for a place in {@code [fromMs, toMs)}. */
public record Inquiry(
    int rule, int place, long window, long fromMs, long toMs, List<Integer> squads) {
  /** The same question for other squads. */
  public Inquiry to(List<Integer> others) {
    return new Inquiry(rule, place, window, fromMs, toMs, others);
  }

  public void write(ByteWriter out) {
    out.varint(rule)
        .varint(place)
        .varint(window)
        .signed(fromMs)
        .varint(toMs)
        .list(squads, (squad, to) -> to.varint(squad));
  }

  public static Inquiry read(ByteReader in) {
    return new Inquiry(
        in.index(), in.index(), in.varint(), in.signed(), in.varint(), in.list(ByteReader::index));
  }
}
