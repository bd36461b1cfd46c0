package jigsaw.core.log;

import java.util.Map;

/**
 * What the rules and the limits read of an {@link Event}. Other views are reused for the next
 * event, so keep only what {@link #toEvent} gives.
 */
public interface EventView {
  long seq();

  long timeMs();

  EventType type();

  int latE7();

  int lonE7();

  long value();

  String label();

  String site();

  /** Its other fields as one JSON object, or empty. */
  String extra();

  /** See {@link EventFields#of}. Do not change the map. */
  default Map<String, String> fields() {
    return EventFields.of(extra());
  }

  default Height height() {
    return Height.in(extra());
  }

  /** A mere position, with this event's number, fix and height. */
  default Event asPosition(long atMs) {
    return new Event(
        seq(), atMs, EventType.POSITION, latE7(), lonE7(), 0, "", "", height().addedTo(""));
  }

  Event toEvent();

  default boolean hasFix() {
    return (latE7() | lonE7()) != 0;
  }

  /**
   * Whether it is a position or an off that the agent wrote by itself, for a robot that has not
   * moved.
   */
  boolean isRepeatedFix();

  /** Whether the robot did or reported something by it. A blind or a repeated fix says no more. */
  default boolean showsService() {
    return type() != EventType.BLIND && !isRepeatedFix();
  }

  /** Whether it has a fix, and says nothing about the time after it. */
  default boolean isRoutine() {
    return hasFix() && type() != EventType.BLIND && type() != EventType.OFF;
  }

  /** Whether it is a blind that concerns the position, which is then unknown after its instant. */
  default boolean hidesPosition() {
    return type() == EventType.BLIND && new Concerns(label()).position();
  }
}
