package jigsaw.core.verdict;

/**
 * What an incomplete Unknown awaits if that is no agent's evidence. The order is part of the stored
 * formats.
 */
public enum Awaited {
  /** No window is Clear before its end. */
  WINDOW_END,
  /** A change of the mission is under way, or orders may have been lost in a restore. */
  ORDER,
  /** The shard is reading the window's state back from its archive. */
  ARCHIVE,
  /** All is at hand, and the place waits for its turn. */
  DECISION,
  /**
   * The region has been taken over, and may have shown it as decided before. Readers see it as
   * unavailable, also once its evidence is lost.
   */
  TAKE_OVER,
  /** The last record of windows whose place has been removed. */
  NOTHING,
  /**
   * Only in a feed, and never stored. The reader's cursor says that it may have been shown a
   * Violation here, which another region proved. It sees the windows as unavailable.
   */
  PROOFS,
  /**
   * Only in a region's roll-up, and never stored. A place of another region is undecided, and a
   * breach there could rest on this region's agents.
   */
  OTHER_PLACES
}
