package jigsaw.rules.occupancy;

import java.util.List;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Setting;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;
import jigsaw.core.text.DurationText;
import jigsaw.rules.shared.presence.ShortStaySummary;
import jigsaw.rules.shared.shortfall.ShortfallType;

/**
 * Broken when a cell holds too few agents, always or only {@code when} certain others are inside.
 */
public final class OccupancyShortfallType extends ShortfallType {
  public OccupancyShortfallType() {
    super(
        new OccupancyType(),
        List.of(new Setting.OptionalLength(Settings.FOR), new Setting.Tags(Settings.WHEN)));
  }

  @Override
  public Summary summary(Rule rule) {
    return ShortStaySummary.of(rule, new Dwell(rule.withinMs()));
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A cell is broken when it holds fewer than its least number of agents"
        + conditions(rule, "is")
        + ".";
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return "fewer agents than the " + limit + " required were inside" + conditions(rule, "was");
  }

  private static String conditions(RuleSpec rule, String verb) {
    return (rule.withinMs() == 0 ? "" : " for " + DurationText.of(rule.withinMs()))
        + (rule.when().isEmpty()
            ? ""
            : " while one tagged %s %s there".formatted(String.join(" or ", rule.when()), verb));
  }
}
