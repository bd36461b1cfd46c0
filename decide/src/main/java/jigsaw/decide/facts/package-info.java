/**
 * Judges a place's windows by their facts, and gathers the events that prove a Violation. Start
 * with {@code BreachFinder}.
 */
package jigsaw.decide.facts;
