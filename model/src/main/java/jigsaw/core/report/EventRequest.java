package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** Asks squads which events make up their totals for a place in {@code [fromMs, toMs)}. */
public record EventRequest(
    int rule, int place, long window, long fromMs, long toMs, List<Integer> squads) {
  /** The same question for other squads. */
  public EventRequest to(List<Integer> others) {
    return new EventRequest(rule, place, window, fromMs, toMs, others);
  }

  public void write(ByteWriter out) {
    out.varint(rule)
        .varint(place)
        .varint(window)
        .signed(fromMs)
        .varint(toMs)
        .list(squads, (squad, to) -> to.varint(squad));
  }

  public static EventRequest read(ByteReader in) {
    return new EventRequest(
        in.index(), in.index(), in.varint(), in.signed(), in.varint(), in.list(ByteReader::index));
  }
}
