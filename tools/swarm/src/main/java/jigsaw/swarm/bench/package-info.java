/**
 * The benchmark: plays a workload into a cluster, inflicts faults, and has the judge check the run.
 * Start at {@code Bench}.
 */
package jigsaw.swarm.bench;
