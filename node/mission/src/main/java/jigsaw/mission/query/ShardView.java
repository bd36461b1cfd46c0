package jigsaw.mission.query;

import jigsaw.core.decide.Decider;
import jigsaw.mission.ledger.Ledger;

/** A member's committed state, to be read on the shard's loop and never changed. */
public interface ShardView {
  /** For the mission version that the shard has reached. */
  Selector selector();

  Decider decider();

  Ledger ledger();

  long timeMs();

  /** The configuration that the shard has reached. */
  long revision();
}
