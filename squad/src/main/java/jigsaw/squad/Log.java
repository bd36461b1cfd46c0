package jigsaw.squad;

import jigsaw.core.bytes.ByteReader;

/** An agent's two logs: events by number, and markers by window. Part of the peer protocol. */
enum Log {
  EVENTS,
  MARKERS;

  private static final Log[] ALL = values();

  static Log read(ByteReader in) {
    return in.choice(ALL);
  }
}
