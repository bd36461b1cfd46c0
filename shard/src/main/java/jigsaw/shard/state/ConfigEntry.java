package jigsaw.shard.state;

import jigsaw.schema.shard.StoredShardConfig;

/** An input that concerns a change of the mission, or a restore. */
public sealed interface ConfigEntry extends ShardInput {

  /**
   * Decide nothing from that time on until the configuration has moved on from this revision. It
   * has no effect if something later is decided, or if the shard is at another revision.
   */
  record Fence(long revision, long fromMs) implements ConfigEntry {}

  /**
   * Move from one revision to a later one, which lifts any fence.
   *
   * @param config as {@link ShardConfig#storedAfter} gave it
   * @param questionsFromMs from when Clears are to be marked, or {@code Mission.NO_END}
   */
  record Advance(long fromRevision, StoredShardConfig config, long questionsFromMs)
      implements ConfigEntry {}

  /**
   * Number the feed's next record after this position, which no lost record can have had.
   *
   * @param afterAbsence if nothing is known to be lost: see {@link ShardAbsences}
   * @param lostUntilMs see {@link jigsaw.decide.coverage.LostHistory}; 0 if none may be
   */
  record Renumber(long position, boolean afterAbsence, long lostUntilMs) implements ConfigEntry {}
}
