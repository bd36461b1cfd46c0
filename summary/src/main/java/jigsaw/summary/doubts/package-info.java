/**
 * Finds the times in which an agent may have done what its log does not show. {@code
 * PositionTracker} follows the log, and {@code AgentDoubts} reports them.
 */
package jigsaw.summary.doubts;
