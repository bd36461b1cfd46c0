package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;

/** An agent's two logs: events by number, markers by window. The order is part of the formats. */
public enum LogKind {
  EVENTS,
  MARKERS;

  private static final LogKind[] ALL = values();

  public static LogKind read(ByteReader in) {
    return in.choice(ALL);
  }
}
