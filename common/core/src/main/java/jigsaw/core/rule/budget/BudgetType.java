package jigsaw.core.rule.budget;

import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** How a {@link BudgetRule} is stated and described. */
public final class BudgetType implements RuleType {
  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax("budget", true, false, "under", 1, false);
  }

  @Override
  public Rule compile(Mission mission, int index) {
    return new BudgetRule(mission, index);
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit, String within) {
    return "emissions added up to " + limit + " or more within " + within;
  }
}
