package jigsaw.rules.budget;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.filter.ActionFilter;
import jigsaw.core.filter.EmitFilter;
import jigsaw.core.filter.Filter;
import jigsaw.core.filter.PresenceFilter;
import jigsaw.core.geo.Places;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.EventPattern;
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

/**
 * Broken when the actions in a zone within the lookback, or the time spent there, reach its budget.
 */
public final class BudgetType implements RuleType {
  static final Setting.Word OF = new Setting.Word(Settings.OF, "emit");
  static final Setting.Fields WHERE = new Setting.Fields("where");
  static final Setting.Word SUM = new Setting.Word("sum", "amount");

  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax(
        "budget", List.of(Setting.WITHIN, OF, WHERE, SUM, WarnShare.SETTING), "under", 1, false);
  }

  @Override
  public Map<String, String> flaws(RuleSpec rule) {

    if (sumsSeconds(rule) && !(OF.in(rule).equals(OF.fallback()) && WHERE.in(rule).isEmpty())) {
      return Map.of(SUM.key(), "seconds are of presence, so the rule can have no 'of' or 'where'");
    }
    if (!EventPattern.namesAction(OF.in(rule))) {
      return Map.of(OF.key(), "expected emit, collect, or a one-word type of the robots' own");
    }
    if (EventPattern.NO_FIELDS.contains(SUM.in(rule))) {
      return Map.of(SUM.key(), "expected a field of whole numbers, 'events' or 'seconds'");
    }
    return Collections.disjoint(EventPattern.NO_FIELDS, WHERE.in(rule).keySet())
        ? Map.of()
        : Map.of(
            WHERE.key(),
            "choose agents, times, types and places by 'agents', 'during', 'of' and 'places'");
  }

  @Override
  public List<EventPattern> patterns(RuleSpec rule) {
    return List.of(new EventPattern(OF.key(), OF.in(rule), WHERE.key(), WHERE.in(rule)));
  }

  @Override
  public Filter filter(Mission mission, int rule, Places zones) {
    RuleSpec spec = mission.rules().get(rule);
    if (sumsSeconds(spec)) {
      return new PresenceFilter(mission, zones);
    }
    return isOfEmissions(spec)
        ? new EmitFilter(mission, zones)
        : new ActionFilter(mission, zones, spec.scope(), OF.in(spec), WHERE.in(spec), SUM.in(spec));
  }

  @Override
  public Summary summary(Rule rule) {
    return sumsSeconds(rule.spec())
        ? StaySummary.over(rule, new TimeSpent(rule.withinMs(), WarnShare.of(rule.spec())))
        : new TotalSummary(rule, WarnShare.of(rule.spec()));
  }

  /** These settings only choose the pieces. Any other may change how totals are judged. */
  @Override
  public boolean canBeSummed(RuleSpec rule) {
    return Set.of(Settings.WITHIN, Settings.AGENTS, Settings.HEIGHTS, Settings.DURING)
        .containsAll(rule.settings().judged().values().keySet());
  }

  @Override
  public Bound bound(RuleSpec rule, long limit) {
    return Bound.under(limit);
  }

  @Override
  public Explanation explanation(Rule rule) {
    return sumsSeconds(rule.spec()) ? new StayExplanation(rule) : new TotalExplanation(rule);
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A zone is broken when %s there reach its limit within %s."
        .formatted(piecesOf(rule), DurationText.of(rule.withinMs()));
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return piecesOf(rule)
        + " added up to "
        + limit
        + " or more within "
        + DurationText.of(rule.withinMs());
  }

  static String piecesOf(RuleSpec rule) {
    if (sumsSeconds(rule) || isOfEmissions(rule)) {
      return sumsSeconds(rule) ? "seconds of presence" : "emissions";
    }
    String events =
        WHERE.in(rule).entrySet().stream()
            .map(field -> " " + field)
            .sorted()
            .collect(
                Collectors.joining(
                    " and",
                    OF.in(rule) + (WHERE.in(rule).isEmpty() ? " events" : " events with"),
                    ""));
    return SUM.in(rule).equals(ActionFilter.EVENTS)
        ? events
        : "the values of '" + SUM.in(rule) + "' in " + events;
  }

  static boolean sumsSeconds(RuleSpec rule) {
    return SUM.in(rule).equals("seconds");
  }

  private static boolean isOfEmissions(RuleSpec rule) {
    return Stream.of(OF, WHERE, SUM)
        .map(Setting::key)
        .noneMatch(rule.settings().values()::containsKey);
  }
}
