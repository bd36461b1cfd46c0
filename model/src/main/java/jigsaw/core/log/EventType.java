package jigsaw.core.log;

/** What an event records. The order is part of the stored and wire formats. */
public enum EventType {
  POSITION,
  COLLECT,
  EMIT,
  BLIND,
  OFF,
  OTHER
}
