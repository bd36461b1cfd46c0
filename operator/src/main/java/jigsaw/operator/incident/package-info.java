/**
 * Groups the feed's verdicts into incidents for an operator to handle. Start at {@code
 * IncidentBook}.
 */
package jigsaw.operator.incident;
