package jigsaw.core.log;

import java.util.AbstractList;
import java.util.RandomAccess;

/** A batch's events with the bytes that they came in, so that passing them on is a copy. */
final class DecodedEvents extends AbstractList<Event> implements RandomAccess {
  private final Event[] events;
  private final byte[] encoded;

  DecodedEvents(Event[] events, byte[] encoded) {
    this.events = events;
    this.encoded = encoded;
  }

  byte[] encoded() {
    return encoded;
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
