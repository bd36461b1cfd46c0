package jigsaw.core.log;

import org.jspecify.annotations.Nullable;

/**
 * The field {@code only} of a blind. It says that the blind hides no more than one action, which it
 * holds as a late record would. That action is then weighed like one with no fix, at any time of
 * the blind's span, so a place with room for it can still be Clear.
 */
public final class OnlyAction {
  private static final String OPENING = "{\"only\":";
  private static final String RECORD_OPENING = "{\"" + LateRecord.FIELD + "\":";

  private OnlyAction() {}

  /** The same blind, which hides only that action. It stays as it is if the action is too long. */
  public static Event hiding(Event action, Event blind) {
    Event nowhere = Event.position(blind.timeMs(), 0, 0);
    Event record = LateRecord.holding(action.stamped(0, blind.timeMs()), nowhere);
    if (record == null) {
      return blind;
    }
    Event narrowed =
        new Event(
            blind.seq(),
            blind.timeMs(),
            EventType.BLIND,
            blind.latE7(),
            blind.lonE7(),
            blind.value(),
            blind.label(),
            "",
            OPENING + record.extra().substring(RECORD_OPENING.length()));
    return narrowed.defect() == null ? narrowed : blind;
  }

  /** The one action that a blind hides, with no fix, or null if it may hide any number. */
  public static @Nullable Event of(EventView event) {
    if (event.type() != EventType.BLIND || !event.toEvent().extra().startsWith(OPENING)) {
      return null;
    }
    String fields = RECORD_OPENING + event.toEvent().extra().substring(OPENING.length());
    Event held =
        LateRecord.heldBy(
            new Event(
                event.seq(), event.value(), EventType.OTHER, 0, 0, 0, LateRecord.TYPE, "", fields));
    return held != null && held.mayBeAction() && !held.hasFix() ? held : null;
  }
}
