package jigsaw.shard.answer;

import java.util.List;

/**
 * Who blocks the windows that have ended.
 *
 * @param blockers those that block most places first
 * @param whole false if a shard did not give its part
 */
public record AwaitedAgents(
    List<MissionStatus.Blocker> blockers, List<MissionStatus.Shard> shards, boolean whole) {}
