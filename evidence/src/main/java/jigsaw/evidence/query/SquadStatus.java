package jigsaw.evidence.query;

/**
 * One replica's view of one squad.
 *
 * @param reconciled whether it has caught up with its peers since it started
 * @param copies how many replicas, this one included, are heard and hold all but the latest
 *     evidence; fewer than three is short of copies
 * @param vouches whether the squad has shrunk to this replica and one that it hears, which could
 *     restart from it alone
 */
public record SquadStatus(int squad, boolean reconciled, int copies, boolean vouches) {}
