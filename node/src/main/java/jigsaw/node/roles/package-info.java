/**
 * Puts the stages together. {@code Node} is all that a node does, on any host, so the simulation
 * runs it too.
 */
package jigsaw.node.roles;
