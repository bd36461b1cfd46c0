package jigsaw.rules.budget;

import java.util.List;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Setting;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.DurationText;
import jigsaw.rules.shared.presence.ShortStaySummary;
import jigsaw.rules.shared.shortfall.ShortfallType;

/** Broken when the actions in a zone within the lookback, or the time spent there, are too few. */
public final class BudgetShortfallType extends ShortfallType {
  public BudgetShortfallType() {
    super(
        new BudgetType(), List.of(Setting.WITHIN, BudgetType.OF, BudgetType.WHERE, BudgetType.SUM));
  }

  @Override
  public Summary summary(Rule rule) {
    return BudgetType.sumsSeconds(rule.spec())
        ? ShortStaySummary.of(rule, new TimeSpent(rule.withinMs(), WarnShare.of(rule.spec())))
        : new ShortTotalSummary(new TotalSummary(rule, WarnShare.of(rule.spec())));
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A zone is broken when %s there add up to less than its least number within %s."
        .formatted(BudgetType.piecesOf(rule), DurationText.of(rule.withinMs()));
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return "%s added up to less than %s within %s"
        .formatted(BudgetType.piecesOf(rule), limit, DurationText.of(rule.withinMs()));
  }
}
