package jigsaw.shard.state;

/** What a leader decides on. */
public sealed interface ShardInput permits Entry, ConfigEntry, HandoverData, ShardInput.Checkpoint {
  /** The leader's own state, for members that cannot follow its decisions with theirs. */
  record Checkpoint(byte[] state) implements ShardInput {}
}
