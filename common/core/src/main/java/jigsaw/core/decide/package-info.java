/**
 * Turns all squads' facts and coverage into verdicts. {@code Decider} is one shard's deterministic
 * state machine.
 *
 * <p>It has a {@code PlaceDecider} for each rule and place, which asks {@code BreachFinder} whether
 * the rule is broken and {@code Blockers} whose evidence is missing. Old windows move to an {@code
 * Archive}.
 */
package jigsaw.core.decide;
