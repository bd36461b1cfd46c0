package jigsaw.cli.loudness;

import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** A toy type of rule, broken by one emission in a zone of its limit or more. */
public final class LoudnessType implements RuleType {
  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax("loudness", false, false, "quieter_than", 1, false);
  }

  @Override
  public Rule compile(Mission mission, int index) {
    return new LoudnessRule(mission, index);
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit, String within) {
    return "one emission was " + limit + " or more";
  }
}
