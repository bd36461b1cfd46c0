/**
 * The rule that two agents keep a distance. Start at {@code SeparationType}.
 *
 * <p>A squad reports only a box for each agent and second ({@code Movement}). Where two boxes come
 * near each other, the shard asks for the fixes behind them, and judges those ({@code PairTest}).
 * The boxes only spare it work, so a verdict depends on the logs alone, and not on how they came.
 */
package jigsaw.rules.separation;
