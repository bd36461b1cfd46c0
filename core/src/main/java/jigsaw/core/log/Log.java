package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;

/** An agent's two logs: events by number, markers by window. The order is part of the formats. */
public enum Log {
  EVENTS,
  MARKERS;

  private static final Log[] ALL = values();

  public static Log read(ByteReader in) {
    return in.choice(ALL);
  }
}
