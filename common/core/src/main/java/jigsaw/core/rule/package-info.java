/**
 * What every type of rule provides: a {@code RuleType} for the mission file, a {@code Watch} on the
 * agent, a {@code Reducer} at the squad and a {@code PlaceState} at the shard. Each type is a
 * package below this one. {@code Rulebook} is a mission made ready to evaluate.
 */
package jigsaw.core.rule;
