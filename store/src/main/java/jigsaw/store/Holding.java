package jigsaw.store;

import jigsaw.core.log.RangeSet;

/** What the store holds of one agent. */
final class Holding {
  final RangeSet events = new RangeSet();
  final RangeSet windows = new RangeSet();

  /** The group commit that carries the agent's latest change. */
  long lastCommit;

  RangeSet of(Log log) {
    return log == Log.EVENTS ? events : windows;
  }
}
