/**
 * A region's mirror: an image of each of its nodes' data on a node of its partner. {@code
 * MirrorSource} feeds this node's own, and {@code MirrorKeeper} keeps those of other regions.
 */
package jigsaw.regions.mirror;
