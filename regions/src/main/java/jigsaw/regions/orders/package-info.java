/**
 * Keeps regions agreed on the agents and places that they share. Start at {@code Neighbours}, which
 * takes a region's orders; docs/internals/regions.md has the protocol.
 */
package jigsaw.regions.orders;
