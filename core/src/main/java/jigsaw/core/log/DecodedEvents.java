package jigsaw.core.log;

import java.util.AbstractList;
import java.util.RandomAccess;
import jigsaw.core.bytes.ByteWriter;

/** A batch's events with the bytes that they came in, so that passing them on is a copy. */
final class DecodedEvents extends AbstractList<Event> implements RandomAccess {
  private final Event[] events;
  private final byte[] encoded;

  /** By event, where its bytes end. */
  private final int[] ends;

  DecodedEvents(Event[] events, byte[] encoded, int[] ends) {
    this.events = events;
    this.encoded = encoded;
    this.ends = ends;
  }

  byte[] encoded() {
    return encoded;
  }

  /** Copies the events from {@code from} on, at least the second, as {@code writeRun} would. */
  int copyRun(int from, int untilBytes, ByteWriter out) {
    int start = ends[from - 1];
    int room = untilBytes - out.size();
    int next = from;
    while (next < ends.length && ends[next - 1] - start < room) {
      next++;
    }
    out.raw(encoded, start, ends[next - 1] - start);
    return next;
  }

  @Override
  public Event get(int index) {
    return events[index];
  }

  @Override
  public int size() {
    return events.length;
  }
}
