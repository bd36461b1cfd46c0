/**
 * Simulated machines, disks, networks and radios on one thread, in virtual time. A seed repeats
 * exactly. Start at {@code World}.
 */
package jigsaw.host.sim;
