/** How far each agent is sealed, and which places it blocks. Start with {@code FleetCoverage}. */
package jigsaw.decide.coverage;
