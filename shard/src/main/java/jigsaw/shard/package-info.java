/**
 * A node's members of shards. {@code MissionTier} starts them, and each is a {@code ShardMember}. A
 * report goes through {@code commit} into {@code state}, and its verdicts through {@code ledger} to
 * {@code query}.
 */
package jigsaw.shard;
