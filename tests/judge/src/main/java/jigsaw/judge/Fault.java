package jigsaw.judge;

/** The ways in which a run can be wrong. */
public enum Fault {
  /** Nothing was recorded, so nothing was checked. */
  EMPTY_RUN,
  /** Promise 1: an acknowledged event is not stored. */
  EVENT_LOST,
  EVENT_STORED_TWICE,
  /** A stored event differs from the one that its agent recorded, or was never recorded. */
  EVENT_ALTERED,
  /** An acknowledgement of what cannot have arrived. */
  FALSE_ACKNOWLEDGEMENT,
  /** Promise 5: an event that its link carried was never acknowledged. */
  EVENT_DROPPED,
  /** A record for no rule, place or whole windows of the mission, or with impossible fields. */
  MALFORMED_RECORD,
  FALSE_VIOLATION,
  MISSED_VIOLATION,
  /** A Violation's events do not prove it on their own. */
  UNPROVED_VIOLATION,
  /** A Violation before its window began or its evidence could have arrived. */
  EARLY_VIOLATION,
  /** Promise 4. */
  LATE_VIOLATION,
  /** A Clear for a broken window, unless it is rightly marked contradicted. */
  FALSE_CLEAR,
  /** A Clear for a window that a history within the tolerance breaks. */
  DOUBTFUL_CLEAR,
  /** Promise 2: a Clear before its window ended or while an agent blocked it. */
  EARLY_CLEAR,
  /** A contradiction that is false, or that no limits Violation explains. */
  WRONG_CONTRADICTION,
  /** A verdict left Unknown, or incomplete, that nobody blocks. */
  STUCK,
  /** Final evidence or missing entries that leave out a blocker or name an agent that is none. */
  WRONG_BLOCKERS,
  /** A window that was called not at risk is broken by agents within their limits. */
  WRONG_AT_RISK,
  /** Promise 3: a reader saw a decided verdict change or vanish. */
  NOT_FINAL,
  /** A feed lacks a verdict that was decided. */
  FEED_GAP
}
