/**
 * The entries of a shard's log, and what each member makes of them: a small {@code ShardHead} on
 * the Raft loop, and the {@code ShardState} on a loop of its own.
 */
package jigsaw.shard.state;
