/**
 * Finds and fetches the evidence that a replica has missed. {@code Summaries} shows what is
 * lacking, {@code Repair} fetches it, and {@code Reconciler} says when nothing acknowledged can be
 * missing.
 */
package jigsaw.evidence.repair;
