package jigsaw.core.fold;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import org.jspecify.annotations.Nullable;

/** Single events in checkpoints. */
final class StoredEvents {
  private StoredEvents() {}

  static void write(Event event, ByteWriter out) {
    EventCodec.write(event, EventCodec.ORIGIN, out.varint(event.seq()));
  }

  static Event read(ByteReader in) {
    return EventCodec.read(in.varint(), EventCodec.ORIGIN, in);
  }

  static void writeOptional(@Nullable Event event, ByteWriter out) {
    out.bool(event != null);
    if (event != null) {
      write(event, out);
    }
  }

  static @Nullable Event readOptional(ByteReader in) {
    return in.bool() ? read(in) : null;
  }
}
