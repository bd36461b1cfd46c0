/** Matches an agent's markers against its log. Start with {@code Sealer}. */
package jigsaw.summary.seal;
