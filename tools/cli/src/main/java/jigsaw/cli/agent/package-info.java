/**
 * The commands about agents: running one on a robot, importing its log, showing them, and changing
 * their keys.
 */
package jigsaw.cli.agent;
