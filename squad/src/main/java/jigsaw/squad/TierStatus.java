package jigsaw.squad;

import java.util.List;
import java.util.Map;

/**
 * A snapshot of the squads that one node holds and of their agents.
 *
 * @param diskFull whether new evidence is refused for lack of space
 * @param counters totals since the node started, by their snake_case names
 */
public record TierStatus(
    List<AgentStatus> agents,
    List<SquadStatus> squads,
    boolean diskFull,
    Map<String, Long> counters) {}
