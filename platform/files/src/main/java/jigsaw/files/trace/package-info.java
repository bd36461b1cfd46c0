/**
 * Reads and writes recorded events: traces, tables of positions and scenarios. Start at {@code
 * TraceReader}.
 */
package jigsaw.files.trace;
