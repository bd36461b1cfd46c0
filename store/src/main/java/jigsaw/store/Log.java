package jigsaw.store;

/** An agent's two logs: events by number, markers by window. The order is part of the formats. */
enum Log {
  EVENTS,
  MARKERS
}
