/**
 * Checks a recorded run against the oracle and the promises, and times its verdicts. Start at
 * {@code Judge}.
 */
package jigsaw.judge;
