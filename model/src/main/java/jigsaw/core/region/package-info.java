/**
 * How a mission is divided among regions, and how each keeps its copies of the others' agents and
 * places in line. The stages still call this code, which belongs in the module {@code regions}.
 */
package jigsaw.core.region;
