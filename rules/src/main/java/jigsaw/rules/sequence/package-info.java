/**
 * The rule that the fleet does not take some steps in their order at one place. Squads report the
 * seconds in which each step was taken.
 */
package jigsaw.rules.sequence;
