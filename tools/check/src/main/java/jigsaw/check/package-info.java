/**
 * Runs the fold and the decider over a whole trace with no cluster, for {@code jigsaw check} and
 * for scenarios.
 */
package jigsaw.check;
