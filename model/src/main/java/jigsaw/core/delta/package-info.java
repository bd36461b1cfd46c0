/** Writes a mission for a reader that has an earlier version of it. */
package jigsaw.core.delta;
