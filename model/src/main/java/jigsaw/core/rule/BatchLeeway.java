package jigsaw.core.rule;

import jigsaw.core.log.Event;

/**
 * Which of an agent's pieces can complete no violation as things stand, and so may travel with its
 * other events. Like a {@link Watch}, it never changes what an event means.
 */
public interface BatchLeeway {
  BatchLeeway NONE = (_, judged, _) -> judged;

  /**
   * Takes each event with the urgency that the watch gave it, and returns that or a lower one.
   *
   * @param eased whether the agent would be hinted in time, and is not hinted now
   */
  Urgency relax(Event event, Urgency judged, boolean eased);

  /** All events so far are on their way. */
  default void sent() {}

  /** The agent's squad has a piece of that {@linkplain jigsaw.core.report.Fact#kind kind}. */
  default void learn(int place, int kind, long timeMs) {}
}
