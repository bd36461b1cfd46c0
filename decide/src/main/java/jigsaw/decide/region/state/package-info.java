/**
 * What a decider knows of other regions. Its coverage still reads this, which belongs in the module
 * {@code regions}.
 */
package jigsaw.decide.region.state;
