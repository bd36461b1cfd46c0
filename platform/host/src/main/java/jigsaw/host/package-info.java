/**
 * All that the logic may ask of a machine: threads, clocks, disks and links. {@code jigsaw.net}
 * implements it for real, and {@code jigsaw.host.sim} for seeded simulations.
 */
package jigsaw.host;
