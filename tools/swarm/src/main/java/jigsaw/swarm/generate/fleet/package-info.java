/** The map of a generated mission, and who works where. Start with {@code Fleet}. */
package jigsaw.swarm.generate.fleet;
