package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.EventRange;

/** A Violation that a region has shown at another's place, in {@code [fromWindow, toWindow)}. */
public record ProvedViolation(
    int rule, int place, long fromWindow, long toWindow, List<EventRange> events) {
  public void write(ByteWriter out) {
    out.varint(rule).varint(place).varint(fromWindow).varint(toWindow);
    out.list(events, EventRange::write);
  }

  public static ProvedViolation read(ByteReader in) {
    return new ProvedViolation(
        in.index(), in.index(), in.varint(), in.varint(), in.list(EventRange::read));
  }
}
