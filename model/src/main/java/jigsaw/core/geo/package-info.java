/**
 * Distances and shapes on the WGS 84 ellipsoid, and the search for the places at a position.
 * Results are the same, bit for bit, on every machine.
 */
package jigsaw.core.geo;
