package jigsaw.core.rule;

import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;

/** Fetches stored events for an {@link Explanation}. Calls may block. */
public interface EventLookup {
  /**
   * Gives, in the log's order, those in the range that are stamped in {@code [fromMs, toMs)} and
   * have not expired. For a late record it gives the event that it holds, whose time is earlier.
   */
  void read(EventRange range, long fromMs, long toMs, Consumer<Event> events);

  default void read(EventRange range, Consumer<Event> events) {
    read(range, 0, Mission.NO_END, events);
  }
}
