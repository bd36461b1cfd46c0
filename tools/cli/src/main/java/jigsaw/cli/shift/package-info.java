/**
 * The commands that an operator uses during a shift: status, verdicts, incidents, explanations,
 * reports and proofs.
 */
package jigsaw.cli.shift;
