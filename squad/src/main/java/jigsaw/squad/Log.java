package jigsaw.squad;

import jigsaw.core.bytes.ByteReader;
import jigsaw.store.EncodedBatch;

/** An agent's two logs: events by number, and markers by window. Part of the peer protocol. */
enum Log {
  EVENTS,
  MARKERS;

  private static final Log[] ALL = values();

  static Log of(EncodedBatch batch) {
    return batch.isMarker() ? MARKERS : EVENTS;
  }

  static Log read(ByteReader in) {
    return in.choice(ALL);
  }
}
