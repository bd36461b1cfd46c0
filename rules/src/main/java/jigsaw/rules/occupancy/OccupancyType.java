package jigsaw.rules.occupancy;

import java.util.List;
import jigsaw.core.filter.Filter;
import jigsaw.core.filter.PresenceFilter;
import jigsaw.core.geo.Places;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.Setting;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;
import jigsaw.core.text.DurationText;
import jigsaw.rules.shared.presence.StayExplanation;
import jigsaw.rules.shared.presence.StaySummary;

/** Broken when a cell holds more agents than it may, at one instant or {@code for} some time. */
public final class OccupancyType implements RuleType {
  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax(
        "occupancy", List.of(new Setting.OptionalLength(Settings.FOR)), "at_most", 0, false);
  }

  @Override
  public Filter filter(Mission mission, int rule, Places cells) {
    return new PresenceFilter(mission, cells);
  }

  @Override
  public Summary summary(Rule rule) {
    return rule.withinMs() == 0
        ? StaySummary.atAnInstant(rule)
        : StaySummary.over(rule, new Dwell(rule.withinMs()));
  }

  @Override
  public Bound bound(RuleSpec rule, long limit) {
    return Bound.atMost(limit);
  }

  @Override
  public Explanation explanation(Rule rule) {
    return new StayExplanation(rule);
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A cell is broken when it holds more than its limit of agents"
        + (rule.withinMs() == 0 ? "." : " for " + DurationText.of(rule.withinMs()) + ".");
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return "more agents than the "
        + limit
        + " allowed were inside "
        + (rule.withinMs() == 0 ? "at once" : "for " + DurationText.of(rule.withinMs()));
  }
}
