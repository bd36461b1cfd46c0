/**
 * Where regions plug into a decider: as a source of reports ({@code ReportSink}), a listener to its
 * decisions, and a policy for what may be concluded at a place.
 */
package jigsaw.decide.extension;
