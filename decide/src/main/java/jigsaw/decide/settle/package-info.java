/**
 * Makes one place's records from its facts, its coverage and its gaps. Start with {@code
 * PlaceDecider}; {@code Settlement} gives the final records.
 */
package jigsaw.decide.settle;
