package jigsaw.core.rule.collection;

import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** How a {@link CollectionRule} is stated and described. */
public final class CollectionType implements RuleType {
  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax("collection", true, true, "", 0, true);
  }

  @Override
  public Rule compile(Mission mission, int index) {
    return new CollectionRule(mission, index);
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit, String within) {
    return String.join(", ", rule.kinds()) + " were all collected within " + within;
  }
}
