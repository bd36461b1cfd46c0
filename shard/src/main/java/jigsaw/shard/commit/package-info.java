/**
 * What a shard's leader does: it queues reports, decides them, and proposes the decisions to Raft.
 * Start with {@code Leadership}.
 */
package jigsaw.shard.commit;
