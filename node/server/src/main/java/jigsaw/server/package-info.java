/**
 * One node. {@code Node} assembles the control group, the squad tier and the mission tier on any
 * host, and {@code NodeProcess} runs it on a real machine. Retention and squads' moves, which span
 * the tiers, are driven from here.
 */
package jigsaw.server;
