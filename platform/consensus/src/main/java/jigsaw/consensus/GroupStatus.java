package jigsaw.consensus;

import java.util.List;

/**
 * One member's view of its group.
 *
 * @param voters the nodes that vote, as far as this member knows
 * @param awaited the nodes whose answers the start-up gate still needs, or without which a group
 *     that has shrunk cannot grow again
 * @param waitingFor why it does not serve or has no leader, for a person; empty when all is well
 * @param paired whether it commits with one other member alone, because the third has been silent
 * @param vouchesFor the members that could restart now, with any disk, from this one alone
 */
public record GroupStatus(
    String name,
    boolean serving,
    int leader,
    long term,
    long appliedIndex,
    List<Integer> voters,
    List<Integer> awaited,
    String waitingFor,
    boolean paired,
    List<Integer> vouchesFor) {}
