/**
 * Builds small missions on a grid of metres, for the tests of this module and of those above it.
 */
package jigsaw.core.sample;
