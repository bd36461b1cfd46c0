package jigsaw.core.log;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import jigsaw.core.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/** Sound events with their bytes, which are passed on as a copy and decoded only if need be. */
final class EncodedEvents extends AbstractList<Event> implements RandomAccess {
  private final long firstSeq;
  private final int count;
  private final byte[] encoded;
  private Event @Nullable [] events;

  EncodedEvents(long firstSeq, int count, byte[] encoded, Event @Nullable [] decoded) {
    this.events = decoded;
    this.firstSeq = firstSeq;
    this.count = count;
    this.encoded = encoded;
  }

  long firstSeq() {
    return firstSeq;
  }

  byte[] encoded() {
    return encoded;
  }

  boolean isDecoded() {
    return events != null;
  }

  /** Other bytes can mean the same, so only equal ones spare the decoding. */
  @Override
  public boolean equals(@Nullable Object other) {
    return (other instanceof EncodedEvents same
            && firstSeq == same.firstSeq
            && Arrays.equals(encoded, same.encoded))
        || super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }

  @Override
  public Event get(int index) {
    if (events == null) {
      events = new Event[count];
      ByteReader in = new ByteReader(encoded);
      for (int i = 0; i < count; i++) {
        events[i] = EventCodec.read(firstSeq + i, i == 0 ? EventCodec.ORIGIN : events[i - 1], in);
      }
    }
    return events[index];
  }

  @Override
  public int size() {
    return count;
  }
}
