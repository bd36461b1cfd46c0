package jigsaw.shard.state;

import jigsaw.api.feed.Selector;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.decide.Decider;
import jigsaw.shard.ledger.Ledger;

/** A member's committed state, to be read on its {@link StateLoop} and never changed. */
public interface ShardView {
  /** For the mission version that the shard has reached. */
  Selector selector();

  Decider decider();

  /** If not, {@link #decider} must not be called. That is so for a moment after an election. */
  default boolean isDeciderAtHand() {
    return true;
  }

  /**
   * Whether entries of an earlier release are applied that this view lacks. It then answers
   * nothing.
   */
  default boolean isBehindFormer() {
    return false;
  }

  Ledger ledger();

  /** This member's own measure, which decides nothing. */
  default PlaceLoads loads() {
    return new PlaceLoads();
  }

  long timeMs();

  /** From when orders may have been lost in a restore, so that nothing is Clear. */
  default long doubtFromMs() {
    return Mission.NO_END;
  }

  /** The windows that ended between a rollback and its being noticed. */
  default RangeSet questionedWindows() {
    return new RangeSet();
  }

  default FormerEpochs formerEpochs() {
    return FormerEpochs.NONE;
  }

  /** The configuration that the shard has reached. */
  long revision();
}
