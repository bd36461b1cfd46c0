/** Random small missions and logs that favour edge cases, for property tests and the simulation. */
package jigsaw.judge.sample;
