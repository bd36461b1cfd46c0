package jigsaw.core.rule;

import jigsaw.core.log.EventView;
import jigsaw.core.report.PlaceNews;

/**
 * Tells from a place's {@link PlaceNews} whether an action would break the rule there. The shard
 * makes the news with {@link PlaceState#news}, and the agent adds its own actions. It errs only by
 * missing a breach. Immutable and thread-safe.
 */
public interface Precheck {
  /** Adds an action that counts at the place, and that the news cannot have yet. */
  void add(int agent, EventView action, PlaceNews news);

  /** Whether the rule would be broken with such an action, and with that as one of its pieces. */
  boolean wouldBreak(int agent, EventView action, int place, PlaceNews news);

  /** The last instant at which the item counts. */
  long lapsesMs(long key, long value);

  /**
   * How soon agents that have been told the one must hear the other, which adds to it. {@code NOW}
   * is at once, {@code SOON} with their next acknowledgement, and {@code LATER} not yet.
   */
  Urgency urgency(int place, PlaceNews told, PlaceNews latest, long nowMs);

  /** Whether what was told has an item that is not about to lapse, and is no longer true. */
  default boolean overstates(PlaceNews told, PlaceNews latest, long nowMs) {
    for (int i = 0; i < told.size(); i++) {
      if (told.valueAt(i) > latest.get(told.keyAt(i))
          && lapsesMs(told.keyAt(i), told.valueAt(i)) > nowMs + 1000) {
        return true;
      }
    }
    return false;
  }

  default void dropLapsed(PlaceNews news, long nowMs) {
    news.removeIf((key, value) -> lapsesMs(key, value) < nowMs);
  }
}
