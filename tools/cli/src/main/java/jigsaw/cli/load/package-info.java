/**
 * The commands that generate a fleet's events and play them into a cluster: the demo and the
 * benchmark.
 */
package jigsaw.cli.load;
