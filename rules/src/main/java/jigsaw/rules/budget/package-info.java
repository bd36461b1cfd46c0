/**
 * The rule that emissions in a zone stay under a budget within the lookback. Squads report totals,
 * and name the events behind them when asked.
 */
package jigsaw.rules.budget;
