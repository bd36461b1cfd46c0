/**
 * Opens the shards and the folds that releases 0.1.0 to 0.5.0 stored. Start at {@code FormerShard}.
 *
 * <p>Their logs hold only input, so the records that they showed can be had again only from their
 * own code. That of 0.5.0 decides as each of the five did, and {@code scripts/freeze-release} keeps
 * it here as a jar. Later logs hold their records, so no later release has to be kept.
 */
package jigsaw.migration;
