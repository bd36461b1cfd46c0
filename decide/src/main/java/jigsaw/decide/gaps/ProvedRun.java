package jigsaw.decide.gaps;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.EventRange;

/** The events prove the rule broken in each of the windows {@code [from, to)}. */
public record ProvedRun(long from, long to, List<EventRange> events) {
  /** Each record of a part of a run repeats all its events, so runs grow only to about this. */
  public static final int MOST_JOINED_RANGES = 256;

  public void write(ByteWriter out) {
    out.varint(from).varint(to).list(events, EventRange::write);
  }

  public static ProvedRun read(ByteReader in) {
    return new ProvedRun(in.varint(), in.varint(), in.list(EventRange::read));
  }
}
