package jigsaw.core.rule;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Places;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;

/**
 * One type of rule: how it is stated, the three parts of which such a {@link Rule} is made, and its
 * words. {@link RuleTypes} finds it by a line in {@code
 * META-INF/services/jigsaw.core.rule.RuleType}, so no code outside its package need name it.
 */
public interface RuleType {
  RuleSyntax syntax();

  /** What a stored rule calls it. Two types may share their word in the mission file. */
  default String name() {
    return syntax().type();
  }

  /** By key, why settings that are each sound make no rule together. */
  default Map<String, String> flaws(RuleSpec rule) {
    return Map.of();
  }

  /** How far before a window its pieces can lie, if no clock is off. */
  default long withinMs(RuleSpec rule) {
    return rule.withinMs();
  }

  /**
   * The change of format that a cluster must have finalized before it takes such a rule, if any.
   */
  default Optional<FormatChange> introducedBy() {
    return Optional.empty();
  }

  /**
   * Rules that an agent can read if it does not know this type. By the first, which has the same
   * places, it tells which of its events are urgent. Together they must name each of the rule's own
   * actions, since the agent records doubt only for an unreported action that it has been told of.
   */
  default List<RuleSpec> forOlderAgents(RuleSpec rule) {
    return List.of(rule);
  }

  /** The patterns that the rule states. A new rule is refused if no event could match one. */
  default List<EventPattern> patterns(RuleSpec rule) {
    return List.of();
  }

  /** The filter of the mission's rule at that index, which has these places. */
  Filter filter(Mission mission, int rule, Places places);

  /** The bound at a place with that limit, which is 0 if the syntax has none. */
  Bound bound(RuleSpec rule, long limit);

  /** Is called while the rule is made, once it has its filter and bounds. */
  Summary summary(Rule rule);

  default Explanation explanation(Rule rule) {
    return new Explanation(rule);
  }

  /** What the rule forbids, as a sentence that holds for each of its places. */
  String describe(RuleSpec rule);

  /** What a Violation at a place with that limit means, for a person. */
  String describeViolation(RuleSpec rule, long limit);

  /** Whether {@link PlaceState#summed} says all that the owner of a place needs from a region. */
  default boolean canBeSummed(RuleSpec rule) {
    return false;
  }

  /**
   * Those of a Violation's events that go on breaking the rule for a long lookback. A later
   * Violation that has none of them is then a new breach, and news to an operator.
   */
  default List<EventRange> lastingPieces(List<EventRange> events) {
    return List.of();
  }
}
