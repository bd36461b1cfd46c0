package jigsaw.agent.spool;

/**
 * An action that its source has recorded, and has not yet said to be over.
 *
 * @param saidMs its time as the source gives it, by which later lines name it
 * @param sinceMs the same by the cluster's clock
 */
public record OpenAction(long saidMs, long sinceMs) {}
