package jigsaw.consensus;

import java.util.List;

/**
 * One member's view of its group.
 *
 * @param voters the nodes that vote, as far as this member knows
 * @param awaited the nodes whose answers the start-up gate still needs
 * @param waitingFor why it does not serve or has no leader, for a person; empty when all is well
 */
public record GroupStatus(
    String name,
    boolean serving,
    int leader,
    long term,
    long appliedIndex,
    List<Integer> voters,
    List<Integer> awaited,
    String waitingFor) {}
