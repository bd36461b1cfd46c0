package jigsaw.agent.spool;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;

/**
 * A short run of consecutive events, encoded, at about ten bytes each. Immutable. It keeps its last
 * event's time and place, so that it can be copied without being read.
 */
record Chunk(
    long firstSeq, int count, long lastTimeMs, int lastLatE7, int lastLonE7, byte[] bytes) {

  long lastSeq() {
    return firstSeq + count - 1;
  }

  List<Event> events() {
    ByteReader in = new ByteReader(bytes);
    List<Event> events = new ArrayList<>(count);
    Event previous = EventCodec.ORIGIN;
    for (int i = 0; i < count; i++) {
      previous = EventCodec.read(firstSeq + i, previous, in);
      events.add(previous);
    }
    return events;
  }

  /** Appends some events, the first relative to {@code previous}, and returns the last's base. */
  Event copy(long fromSeq, long throughSeq, Event previous, ByteWriter out) {
    if (fromSeq < firstSeq || throughSeq < fromSeq) {
      throw new IllegalStateException("event " + fromSeq + " is not held");
    }
    ByteReader in = new ByteReader(bytes);
    Event first = EventCodec.read(fromSeq, EventCodec.skip(fromSeq - firstSeq, in), in);
    EventCodec.write(first, previous, out);
    int start = in.position();
    if (throughSeq == lastSeq()) {
      out.raw(bytes, start, bytes.length - start);
      return Event.position(lastTimeMs, lastLatE7, lastLonE7);
    }
    Event last = EventCodec.skip(throughSeq - fromSeq, first, in);
    out.raw(bytes, start, in.position() - start);
    return last;
  }

  Chunk part(long fromSeq, long throughSeq) {
    ByteWriter out = new ByteWriter();
    Event last = copy(fromSeq, throughSeq, EventCodec.ORIGIN, out);
    int events = (int) (throughSeq - fromSeq + 1);
    return new Chunk(fromSeq, events, last.timeMs(), last.latE7(), last.lonE7(), out.toBytes());
  }

  void write(ByteWriter out) {
    out.varint(firstSeq).varint(count).varint(lastTimeMs).blob(bytes);
  }

  static Chunk read(ByteReader in) {
    long firstSeq = in.varint();
    int count = in.count();
    long lastTimeMs = in.varint();
    byte[] bytes = in.blob();
    Event last = EventCodec.skip(count, new ByteReader(bytes));
    return new Chunk(firstSeq, count, lastTimeMs, last.latE7(), last.lonE7(), bytes);
  }
}
