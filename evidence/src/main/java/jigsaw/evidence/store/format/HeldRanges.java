package jigsaw.evidence.store.format;

import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;

/**
 * What the store holds of one agent. What has expired counts as held, so that it is never stored
 * again.
 */
public final class HeldRanges {
  public final RangeSet events = new RangeSet();
  public final RangeSet windows = new RangeSet();

  private RangeSet expiredEvents = new RangeSet();
  private RangeSet expiredWindows = new RangeSet();

  public RangeSet of(LogKind log) {
    return log == LogKind.EVENTS ? events : windows;
  }

  public void add(Block block) {
    of(block.log()).add(block.first(), block.last());
  }

  public RangeSet expired(LogKind log) {
    return log == LogKind.EVENTS ? expiredEvents : expiredWindows;
  }

  /** Only what has expired still counts as held. */
  public void erase() {
    for (LogKind log : LogKind.values()) {
      of(log).remove(0, of(log).max());
      of(log).addAll(expired(log));
    }
  }

  /** A new set of the entries in the range that some block should have. */
  public RangeSet readable(LogKind log, long first, long last) {
    return of(log).within(first, last).minus(expired(log).within(first, last));
  }

  /**
   * What an earlier base let expire and this one keeps is no longer held, and repair fetches it.
   */
  public void expire(LogBase base) {
    for (LogKind log : LogKind.values()) {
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
