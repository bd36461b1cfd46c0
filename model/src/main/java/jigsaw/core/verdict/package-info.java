/**
 * A verdict as immutable data: its answer, the events that prove it and the evidence that it lacks.
 */
package jigsaw.core.verdict;
