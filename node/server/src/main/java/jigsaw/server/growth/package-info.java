/**
 * A node's part in giving a region nodes of its own. Start at {@link
 * jigsaw.server.growth.GrowthDriver}.
 */
package jigsaw.server.growth;
