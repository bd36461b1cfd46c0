/**
 * Saves the folds' state and ships it to the standbys, so that a restart or a takeover need not
 * read all evidence again.
 */
package jigsaw.evidence.checkpoint;
