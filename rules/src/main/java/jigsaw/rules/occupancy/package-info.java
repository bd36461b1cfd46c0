/**
 * The rule that a cell holds no more than so many agents at one instant. Squads report the stays
 * that consecutive fixes prove.
 */
package jigsaw.rules.occupancy;
