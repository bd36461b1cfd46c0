/**
 * The times in which an agent may have done something unrecorded at a place, and the later events
 * that close them. Start with {@code Gap}.
 */
package jigsaw.decide.gaps;
