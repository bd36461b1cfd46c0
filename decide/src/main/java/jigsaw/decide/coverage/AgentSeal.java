package jigsaw.decide.coverage;

/**
 * How far an agent is sealed. The later of the two times never moves back over a window that has
 * ended.
 *
 * @param throughMs by keys that are good
 * @param revokedThroughMs by one that has been revoked since
 */
public record AgentSeal(long throughMs, long revokedThroughMs) {}
