/**
 * A node on a real machine. {@code NodeProcess} gives the {@code Node} of {@code roles} its disks,
 * its sockets and its HTTP API.
 */
package jigsaw.node;
