/**
 * How a node reads other regions for its readers. {@code FarAnswer} asks, {@code FarDesk} answers,
 * and {@code SliceShelf} keeps each region's places and agents for the time when it is away.
 */
package jigsaw.regions.reads;
