/** The part of a mission that concerns one robot, one reader or one part of the map. */
package jigsaw.core.scope;
