package jigsaw.shard.commit;

/** One message's stay with the leader. It lets all its facts be forgotten in one step. */
final class Arrival {
  boolean committed;
}
