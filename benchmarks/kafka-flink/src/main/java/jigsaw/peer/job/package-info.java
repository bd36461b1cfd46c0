/**
 * The Flink job of the comparison. {@code Locate} finds the places that an event touches, and
 * {@code Detect} finds each place's Violations.
 */
package jigsaw.peer.job;
