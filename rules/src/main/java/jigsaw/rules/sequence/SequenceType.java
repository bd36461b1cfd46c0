package jigsaw.rules.sequence;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.filter.ActionFilter;
import jigsaw.core.filter.Filter;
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
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Span;
import jigsaw.core.spec.Step;
import jigsaw.core.text.DurationText;

/** Broken when each step has a piece at a place, in rising seconds and within the lookback. */
public final class SequenceType implements RuleType {
  static final int MOST_STEPS = 4;

  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax(
        "sequence", List.of(new Setting.Steps(Settings.STEPS), Setting.WITHIN), "", 0, false);
  }

  @Override
  public Map<String, String> flaws(RuleSpec rule) {
    List<Step> steps = rule.steps();
    if (steps.size() < 2 || steps.size() > MOST_STEPS) {
      return Map.of(Settings.STEPS, "expected two to four steps");
    }
    for (Step step : steps) {
      if (!EventPattern.namesAction(step.type())) {
        return Map.of(
            Settings.STEPS,
            "'%s' is no action; expected emit, collect, or a one-word type of the robots' own"
                .formatted(step.type()));
      }
      if (!Collections.disjoint(EventPattern.NO_FIELDS, step.where().keySet())) {
        return Map.of(
            Settings.STEPS,
            "choose agents, times, types and places by 'agents', 'during', 'type' and 'places', not by 'where'");
      }
    }
    return rule.withinMs() < 1000L * (steps.size() - 1)
        ? Map.of(
            Settings.WITHIN,
            "each step needs a second of its own, so it must be at least "
                + (steps.size() - 1)
                + "s")
        : Map.of();
  }

  /** The span is measured between the starts of two seconds, and the last one lasts. */
  @Override
  public long withinMs(RuleSpec rule) {
    return rule.withinMs() + 1000;
  }

  @Override
  public Optional<FormatChange> introducedBy() {
    return Optional.of(FormatChange.NEW_RULE_TYPES);
  }

  /** A budget names one type of event, so there is one for each of the robots' own types. */
  @Override
  public List<RuleSpec> forOlderAgents(RuleSpec rule) {
    List<String> own = rule.ownActions().distinct().toList();
    RuleSpec first = asBudget(rule, own.isEmpty() ? rule.steps().getLast().type() : own.getFirst());
    return Stream.concat(
            Stream.of(first),
            own.stream().skip(1).map(type -> asBudget(rule, type).withPlaces(beginningOf(first))))
        .toList();
  }

  /**
   * A place that only says when the rule began, so that an agent which hears of it late can doubt
   * the time since. It ends at once, since the agent keeps it for whichever rule next has that
   * number. A rule that has always held needs none.
   */
  private static List<PlaceSpec> beginningOf(RuleSpec rule) {
    return rule.places().stream()
        .min(Comparator.comparingLong(place -> place.span().fromMs()))
        .filter(place -> place.span().changeNumber() > 0)
        .map(
            place -> {
              Span span = place.span();
              return place.during(new Span(span.changeNumber(), span.fromMs(), span.fromMs()));
            })
        .stream()
        .toList();
  }

  /** Under a budget of one event, an agent sends each such event at once. */
  private static RuleSpec asBudget(RuleSpec rule, String type) {
    Map<String, SettingValue> settings = new HashMap<>(rule.settings().values());
    settings.remove(Settings.STEPS);
    settings.put(Settings.OF, new SettingValue.Word(type));
    settings.put("sum", new SettingValue.Word(ActionFilter.EVENTS));
    return new RuleSpec(
            rule.name(), "budget", rule.scope(), rule.places(), new Settings(settings), 1)
        .withEachPlace(place -> place.withLimit(1));
  }

  @Override
  public List<EventPattern> patterns(RuleSpec rule) {
    return rule.steps().stream()
        .map(step -> new EventPattern(Settings.STEPS, step.type(), Settings.STEPS, step.where()))
        .toList();
  }

  @Override
  public Filter filter(Mission mission, int rule, Places places) {
    return new StepFilter(mission, rule, places);
  }

  @Override
  public Bound bound(RuleSpec rule, long limit) {
    return Bound.under(rule.steps().size());
  }

  @Override
  public Summary summary(Rule rule) {
    return new StepSummary(rule, new StepFilter(rule.mission(), rule.index(), rule.places()));
  }

  @Override
  public Explanation explanation(Rule rule) {
    return new SequenceExplanation(rule);
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A place is broken when it has %s.".formatted(describeViolation(rule, 0));
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return new SettingValue.Steps(rule.steps()).inWords()
        + ", all within "
        + DurationText.of(rule.withinMs());
  }
}
