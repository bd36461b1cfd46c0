/**
 * Plays a trace into a cluster through real agents, in worker processes. Start at {@code Swarm}.
 */
package jigsaw.swarm.play;
