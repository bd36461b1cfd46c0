package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.EventRange;

/**
 * One squad's answer to the inquiry about a rule, place and window: events that add up to the
 * amount.
 */
public record Testimony(
    int rule, int place, long window, int squad, long amount, List<EventRange> events) {
  public void write(ByteWriter out) {
    out.varint(rule)
        .varint(place)
        .varint(window)
        .varint(squad)
        .varint(amount)
        .list(events, EventRange::write);
  }

  public static Testimony read(ByteReader in) {
    return new Testimony(
        in.index(), in.index(), in.varint(), in.index(), in.varint(), in.list(EventRange::read));
  }
}
