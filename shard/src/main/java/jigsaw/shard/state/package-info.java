/** The entries of a shard's log, and the {@code ShardState} that each member makes of them. */
package jigsaw.shard.state;
