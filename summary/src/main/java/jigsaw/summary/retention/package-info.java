/**
 * Finds how much of an agent's log may expire ({@code Truncator}), and what verdicts still need of
 * it.
 */
package jigsaw.summary.retention;
