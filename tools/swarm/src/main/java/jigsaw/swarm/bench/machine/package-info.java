/**
 * The machine that a benchmark runs on: its processes, its clock and its disk, and their faults.
 */
package jigsaw.swarm.bench.machine;
