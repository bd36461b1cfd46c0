/** Checks an agent's events against its own limits. Start with {@code LimitsCheck}. */
package jigsaw.summary.limits;
