/**
 * Generates a mission and its fleet's events from a seed, with planted attacks and near misses.
 * Start at {@code Scenario}.
 */
package jigsaw.swarm.generate;
