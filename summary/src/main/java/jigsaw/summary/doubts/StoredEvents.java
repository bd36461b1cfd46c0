package jigsaw.summary.doubts;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventView;
import jigsaw.core.log.MutableEvent;
import org.jspecify.annotations.Nullable;

/** Single events in checkpoints. */
public final class StoredEvents {
  private static final int NONE = 0;
  private static final int FOLLOWS = 1;
  private static final int THE_TAIL = 2;

  private StoredEvents() {}

  public static void write(EventView event, ByteWriter out) {
    EventCodec.write(event.toEvent(), EventCodec.ORIGIN, out.varint(event.seq()));
  }

  public static Event read(ByteReader in) {
    return EventCodec.read(in.varint(), EventCodec.ORIGIN, in);
  }

  public static void writeOptional(@Nullable EventView event, ByteWriter out) {
    out.bool(event != null);
    if (event != null) {
      write(event, out);
    }
  }

  public static @Nullable Event readOptional(ByteReader in) {
    return in.bool() ? read(in) : null;
  }

  /** Writes what may be empty, and is most often the last of the log, which the reader has. */
  public static void write(MutableEvent event, @Nullable EventView tail, ByteWriter out) {
    if (event.isEmpty()) {
      out.u8(NONE);
    } else if (tail != null && tail.seq() == event.seq()) {
      out.u8(THE_TAIL);
    } else {
      write(event, out.u8(FOLLOWS));
    }
  }

  public static void read(MutableEvent into, @Nullable EventView tail, ByteReader in) {
    int form = in.index((tail == null ? FOLLOWS : THE_TAIL) + 1);
    if (form != NONE) {
      into.set(form == THE_TAIL && tail != null ? tail : read(in));
    }
  }
}
