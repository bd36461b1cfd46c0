package jigsaw.core.rule;

import jigsaw.core.log.Event;

/** An agent's own partial state for one rule. */
public interface Watch {
  /** Takes the agent's next event; {@code hot} says that its place is near the limit. */
  Urgency observe(Event event, boolean hot);
}
