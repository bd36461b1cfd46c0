package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;

/** An agent broke one of its own limits in a window, as the events show. */
public record Breach(int agent, long window, Limit limit, List<EventRange> events) {
  public void write(ByteWriter out) {
    out.varint(agent).varint(window).choice(limit).list(events, EventRange::write);
  }

  public static Breach read(ByteReader in) {
    return new Breach(
        in.index(), in.varint(), in.choice(Limit.values()), in.list(EventRange::read));
  }
}
