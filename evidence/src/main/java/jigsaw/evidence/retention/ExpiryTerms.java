package jigsaw.evidence.retention;

import java.util.Set;
import jigsaw.core.report.NeededEvidence;

/**
 * What one round of retention may let expire.
 *
 * @param keepMs for how long evidence stays after its arrival
 * @param squads those for whose agents {@code needs} has every event that a Violation names
 */
public record ExpiryTerms(long nowMs, long keepMs, NeededEvidence needs, Set<Integer> squads) {}
