package jigsaw.swarm.generate;

import java.util.List;

/**
 * Agents that are jammed together over {@code [fromMs, toMs)}.
 *
 * @param replay whether this is the long outage of a whole squad or region
 */
public record Outage(long fromMs, long toMs, List<Integer> agents, boolean replay) {}
