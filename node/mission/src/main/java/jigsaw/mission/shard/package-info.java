/**
 * One shard's Raft state machine. {@code Leadership} turns squads' reports into log entries, and
 * each {@code ShardMember} applies them to its decider and its ledger.
 */
package jigsaw.mission.shard;
