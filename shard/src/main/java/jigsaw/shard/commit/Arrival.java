package jigsaw.shard.commit;

/** One input that has reached the leader, and whether a slice has taken it into the draft yet. */
final class Arrival {
  boolean decided;
}
