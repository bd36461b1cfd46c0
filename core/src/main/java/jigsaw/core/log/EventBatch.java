package jigsaw.core.log;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** One or more events of one agent, with consecutive numbers. */
public record EventBatch(int agent, List<Event> events) {
  /** The highest number of any event. It leaves room for arithmetic. */
  static final long MAX_SEQ = 1L << 56;

  /** From sound bytes as {@link #write} gives them after the count. It is for one thread. */
  public static EventBatch ofEncoded(int agent, long firstSeq, int count, byte[] encoded) {
    return new EventBatch(agent, new EncodedEvents(firstSeq, count, encoded));
  }

  public Event first() {
    return events.getFirst();
  }

  public Event last() {
    return events.getLast();
  }

  public long firstSeq() {
    return events instanceof EncodedEvents encoded ? encoded.firstSeq() : first().seq();
  }

  public long lastSeq() {
    return firstSeq() + events.size() - 1;
  }

  /** The events with these numbers, both included, which must lie within the batch. */
  public EventBatch slice(long fromSeq, long throughSeq) {
    long base = firstSeq();
    return fromSeq == base && throughSeq == lastSeq()
        ? this
        : new EventBatch(
            agent, events.subList((int) (fromSeq - base), (int) (throughSeq - base + 1)));
  }

  /** Writes the events but not the agent, which the surrounding format gives. */
  public void write(ByteWriter out) {
    out.varint(firstSeq()).varint(events.size());
    if (events instanceof DecodedEvents decoded) {
      out.raw(decoded.encoded());
    } else if (events instanceof EncodedEvents encoded) {
      out.raw(encoded.encoded());
    } else {
      writeRun(0, EventCodec.ORIGIN, Integer.MAX_VALUE, out);
    }
  }

  /**
   * Writes the event at the index, relative to {@code previous}, and then further ones while {@code
   * out} is shorter than {@code untilBytes}. Returns the index of the first that is left out.
   */
  public int writeRun(int from, Event previous, int untilBytes, ByteWriter out) {
    EventCodec.write(events.get(from), previous, out);
    int next = from + 1;
    if (events instanceof DecodedEvents decoded) {
      return decoded.copyRun(next, untilBytes, out);
    }
    for (; next < events.size() && out.size() < untilBytes; next++) {
      EventCodec.write(events.get(next), events.get(next - 1), out);
    }
    return next;
  }

  static void requireNumbers(long firstSeq, int count) {
    if (firstSeq < 1 || firstSeq > MAX_SEQ - count + 1 || count == 0) {
      throw new MalformedException("a batch of " + count + " events starts at number " + firstSeq);
    }
  }

  public static EventBatch read(int agent, ByteReader in) {
    long firstSeq = in.varint();
    int count = in.count();
    requireNumbers(firstSeq, count);
    int start = in.position();
    Event[] events = new Event[count];
    int[] ends = new int[count];
    Event previous = EventCodec.ORIGIN;
    for (int i = 0; i < count; i++) {
      previous = EventCodec.read(firstSeq + i, previous, in);
      events[i] = previous;
      ends[i] = in.position() - start;
    }
    return new EventBatch(agent, new DecodedEvents(events, in.readSince(start), ends));
  }
}
