/** Shows which rare branches the simulation reaches. */
package jigsaw.core.probe;
