package jigsaw.evidence.query;

import java.util.List;

/**
 * What one replica knows of one agent's connection and conduct.
 *
 * @param lastHeardMs this node's clock when the agent last sent anything here, or 0 if it never has
 * @param clockOffsetMs the agent's clock minus this node's, as last heard
 * @param protocol the newest version of the protocol that it has offered here, or 0
 * @param problems the latest problem of each cause
 */
public record AgentStatus(
    int agent,
    boolean connected,
    long lastHeardMs,
    long clockOffsetMs,
    int protocol,
    List<AgentProblem> problems) {}
