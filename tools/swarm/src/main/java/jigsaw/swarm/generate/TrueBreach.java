package jigsaw.swarm.generate;

/**
 * A rule that the robots really broke at a place, whatever their logs say.
 *
 * @param fromMs the first instant at which it is broken, in true time
 * @param throughMs the last such instant
 */
public record TrueBreach(int rule, int place, long fromMs, long throughMs) {}
