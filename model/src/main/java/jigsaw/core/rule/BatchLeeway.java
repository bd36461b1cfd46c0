package jigsaw.core.rule;

import jigsaw.core.log.Event;

/**
 * Which of an agent's pieces can complete no violation as things stand, and so may travel with its
 * other events. Like a {@link Watch}, it never changes what an event means.
 */
public interface BatchLeeway {
  BatchLeeway NONE = (_, judged, _) -> judged;

  /**
   * Takes each event with the urgency that the watch gave it. It returns that or a lower one,
   * unless a {@linkplain #meet demand} calls for the event.
   *
   * @param eased whether the agent would be hinted in time, and is not asked for every piece now
   */
  Urgency relax(Event event, Urgency judged, boolean eased);

  /**
   * Takes the {@link Outlook#demand} of the agent's place with each hint. While every piece is
   * demanded, the watch sees to that, and this may get no demand.
   *
   * @return whether it calls for an event that has not been sent
   */
  default boolean meet(long demand) {
    return false;
  }

  /** All events so far are on their way. */
  default void sent() {}

  /** The agent's squad has a piece of that {@linkplain jigsaw.core.report.Fact#kind kind}. */
  default void learn(int place, int kind, long timeMs) {}
}
