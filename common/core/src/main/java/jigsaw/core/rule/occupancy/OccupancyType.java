package jigsaw.core.rule.occupancy;

import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** How a {@link OccupancyRule} is stated and described. */
public final class OccupancyType implements RuleType {
  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax("occupancy", false, false, "at_most", 0, false);
  }

  @Override
  public Rule compile(Mission mission, int index) {
    return new OccupancyRule(mission, index);
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit, String within) {
    return "more agents than the " + limit + " allowed were inside at once";
  }
}
