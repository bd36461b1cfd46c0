/**
 * The rule that the fleet does not collect every listed kind for one site within the lookback.
 * Squads report first and last sightings.
 */
package jigsaw.rules.collection;
