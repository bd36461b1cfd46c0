package jigsaw.core.fold;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventView;
import jigsaw.core.log.MutableEvent;
import org.jspecify.annotations.Nullable;

/** Single events in checkpoints. */
final class StoredEvents {
  private StoredEvents() {}

  static void write(EventView event, ByteWriter out) {
    EventCodec.write(event.toEvent(), EventCodec.ORIGIN, out.varint(event.seq()));
  }

  static Event read(ByteReader in) {
    return EventCodec.read(in.varint(), EventCodec.ORIGIN, in);
  }

  static void writeOptional(@Nullable EventView event, ByteWriter out) {
    out.bool(event != null);
    if (event != null) {
      write(event, out);
    }
  }

  static @Nullable Event readOptional(ByteReader in) {
    return in.bool() ? read(in) : null;
  }

  /** Leaves {@code into} as it is if there is none. */
  static void readOptional(ByteReader in, MutableEvent into) {
    if (in.bool()) {
      into.set(read(in));
    }
  }
}
