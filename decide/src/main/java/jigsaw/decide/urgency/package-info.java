/** Finds the places that are so near their limit that their events are urgent. */
package jigsaw.decide.urgency;
