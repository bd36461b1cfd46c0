package jigsaw.store;

import jigsaw.core.log.Base;
import jigsaw.core.log.Log;
import jigsaw.core.log.RangeSet;

/**
 * What the store holds of one agent. What has expired counts as held, so that it is never stored
 * again.
 */
final class Holding {
  final RangeSet events = new RangeSet();
  final RangeSet windows = new RangeSet();

  private RangeSet expiredEvents = new RangeSet();
  private RangeSet expiredWindows = new RangeSet();

  RangeSet of(Log log) {
    return log == Log.EVENTS ? events : windows;
  }

  RangeSet expired(Log log) {
    return log == Log.EVENTS ? expiredEvents : expiredWindows;
  }

  /** Only what has expired still counts as held. */
  void erase() {
    for (Log log : Log.values()) {
      of(log).remove(0, of(log).max());
      of(log).addAll(expired(log));
    }
  }

  /** A new set of the entries in the range that some block should have. */
  RangeSet readable(Log log, long first, long last) {
    return of(log).within(first, last).minus(expired(log).within(first, last));
  }

  /**
   * What an earlier base let expire and this one keeps is no longer held, and repair fetches it.
   */
  void expire(Base base) {
    for (Log log : Log.values()) {
      RangeSet before = expired(log);
      for (int i = 0; i < before.rangeCount(); i++) {
        of(log).remove(before.first(i), before.last(i));
      }
    }
    expiredEvents = base.expiredEvents();
    expiredWindows = base.expiredWindows();
    events.addAll(expiredEvents);
    windows.addAll(expiredWindows);
  }
}
