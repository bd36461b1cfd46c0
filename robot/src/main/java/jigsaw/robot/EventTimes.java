package jigsaw.robot;

import java.util.function.LongUnaryOperator;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/** Carries a position, a collect or a blind from one clock to another. */
public final class EventTimes {
  private EventTimes() {}

  public static Event moved(Event event, LongUnaryOperator clock) {
    long value = event.type() == EventType.BLIND ? clock.applyAsLong(event.value()) : event.value();
    return new Event(
        0,
        clock.applyAsLong(event.timeMs()),
        event.type(),
        event.latE7(),
        event.lonE7(),
        value,
        event.label(),
        event.site(),
        event.extra());
  }
}
