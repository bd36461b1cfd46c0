/**
 * Turns one squad's durable events into facts for the rules, and its markers into coverage. Start
 * at {@code SquadFold}, which has an {@code AgentFold} for each agent.
 */
package jigsaw.summary;
