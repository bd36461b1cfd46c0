package jigsaw.core.rule;

import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/**
 * One type of rule. {@link RuleTypes} finds it by a line in {@code
 * META-INF/services/jigsaw.core.rule.RuleType}, so no code outside its package need name it.
 */
public interface RuleType {
  RuleSyntax syntax();

  /** Makes the mission's rule at that index, which is of this type, ready to evaluate. */
  Rule compile(Mission mission, int index);

  /**
   * What a Violation at a place with that limit means, for a person.
   *
   * @param within the rule's lookback as users write it, such as {@code 5m}
   */
  String describeViolation(RuleSpec rule, long limit, String within);
}
