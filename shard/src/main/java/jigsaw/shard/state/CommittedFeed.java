package jigsaw.shard.state;

import jigsaw.shard.ledger.FeedTail;

/** How far a member's feed has come. It is read on the Raft loop, and never changed. */
public interface CommittedFeed {
  FeedTail tail();

  long timeMs();

  /** A reader must know this version of the mission to name what the records are about. */
  int changeNumber();

  /** See {@link ShardView#isBehindFormer}. */
  boolean isBehindFormer();
}
