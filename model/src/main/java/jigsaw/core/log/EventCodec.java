package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** The one encoding of an event, relative to the event before it. It omits the number. */
public final class EventCodec {
  /** What the first event of a batch or of a digest's segment is relative to. */
  public static final Event ORIGIN = Event.position(0, 0, 0);

  private static final EventType[] TYPES = EventType.values();
  static final int TYPE_MASK = 7;
  static final int HAS_VALUE = 8;
  static final int HAS_TEXT = 16;

  private EventCodec() {}

  public static void write(Event event, EventView previous, ByteWriter out) {
    boolean hasText =
        !(event.label().isEmpty() && event.site().isEmpty() && event.extra().isEmpty());
    out.u8(
        event.type().ordinal() | (event.value() != 0 ? HAS_VALUE : 0) | (hasText ? HAS_TEXT : 0));
    writeStep(event, previous, out);
    if (event.value() != 0) {
      out.varint(event.value());
    }
    if (hasText) {
      out.text(event.label()).text(event.site()).text(event.extra());
    }
  }

  static void writeStep(EventView event, EventView previous, ByteWriter out) {
    out.signed(event.timeMs() - previous.timeMs())
        .signed((long) event.latE7() - previous.latE7())
        .signed((long) event.lonE7() - previous.lonE7());
  }

  /**
   * Passes over the first events of a run without building them, for bytes that are known to be
   * sound, and returns what the next event is relative to.
   */
  public static Event skip(long count, ByteReader in) {
    return skip(count, ORIGIN, in);
  }

  /** The same from within a run. */
  public static Event skip(long count, Event previous, ByteReader in) {
    RowReader row = new RowReader().open(in, previous);
    for (long left = count; left > 0; left--) {
      row.next();
    }
    in.skip(row.position - in.position());
    return Event.position(row.timeMs, row.latE7, row.lonE7);
  }

  public static Event read(long seq, Event previous, ByteReader in) {
    int head = in.u8();
    requireKnown(seq, head);
    boolean hasText = (head & HAS_TEXT) != 0;
    Event event =
        new Event(
            seq,
            previous.timeMs() + in.signed(),
            typeOf(head),
            (int) (previous.latE7() + in.signed()),
            (int) (previous.lonE7() + in.signed()),
            (head & HAS_VALUE) != 0 ? in.varint() : 0,
            hasText ? in.text() : "",
            hasText ? in.text() : "",
            hasText ? in.text() : "");
    return requireSound(event);
  }

  static void requireKnown(long seq, int head) {
    if ((head & TYPE_MASK) >= TYPES.length || head >= 2 * HAS_TEXT) {
      throw unknownHead(seq, head);
    }
  }

  private static MalformedException unknownHead(long seq, int head) {
    return new MalformedException("event " + seq + " has the unknown header " + head);
  }

  static EventType typeOf(int head) {
    return TYPES[head & TYPE_MASK];
  }

  static Event requireSound(Event event) {
    String defect = event.defect();
    if (defect != null) {
      throw new MalformedException("event " + event.seq() + ": " + defect);
    }
    return event;
  }
}
