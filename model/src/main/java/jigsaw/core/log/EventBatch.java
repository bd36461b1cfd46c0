package jigsaw.core.log;

import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** One or more events of one agent, with consecutive numbers. */
public record EventBatch(int agent, List<Event> events) {
  /** The highest number of any event. It leaves room for arithmetic. */
  static final long MAX_SEQ = 1L << 56;

  /** From sound bytes as {@link #write} gives them after the count. It is for one thread. */
  public static EventBatch ofEncoded(int agent, long firstSeq, int count, byte[] encoded) {
    return new EventBatch(agent, new EncodedEvents(firstSeq, count, encoded, null));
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
    int passed = (int) (fromSeq - base);
    int count = (int) (throughSeq - fromSeq + 1);
    Objects.checkFromIndexSize(passed, count, events.size());
    if (count == events.size()) {
      return this;
    }
    return events instanceof EncodedEvents encoded && !encoded.isDecoded()
        ? new EventRun()
            .add(new ByteReader(encoded.encoded()), passed, count)
            .toBatch(agent, fromSeq)
        : new EventBatch(agent, events.subList(passed, passed + count));
  }

  /** Writes the events but not the agent, which the surrounding format gives. */
  public void write(ByteWriter out) {
    out.varint(firstSeq()).varint(events.size());
    if (events instanceof EncodedEvents encoded) {
      out.raw(encoded.encoded());
      return;
    }
    Event previous = EventCodec.ORIGIN;
    for (Event event : events) {
      EventCodec.write(event, previous, out);
      previous = event;
    }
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
    Event previous = EventCodec.ORIGIN;
    for (int i = 0; i < count; i++) {
      previous = EventCodec.read(firstSeq + i, previous, in);
      events[i] = previous;
    }
    return new EventBatch(agent, new EncodedEvents(firstSeq, count, in.readSince(start), events));
  }
}
