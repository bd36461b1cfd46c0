/**
 * A node's part in giving a region nodes of its own. Start at {@link
 * jigsaw.regions.growth.GrowthDriver}.
 */
package jigsaw.regions.growth;
