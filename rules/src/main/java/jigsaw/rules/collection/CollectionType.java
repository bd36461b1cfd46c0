package jigsaw.rules.collection;

import java.util.List;
import java.util.Map;
import jigsaw.core.filter.CollectFilter;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Places;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.Setting;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.EventRange;

/**
 * Broken when every kind, or {@code any} so many of them, has been collected for a site within the
 * lookback.
 */
public final class CollectionType implements RuleType {
  /** A window's first and last sighting stand for all of it only if the lookback spans them. */
  private static final Setting WITHIN = new Setting.Length(Settings.WITHIN, true);

  private static final Setting.Whole ANY = new Setting.Whole("any", 1, 0);

  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax("collection", List.of(WITHIN, Setting.KINDS, ANY), "", 0, true);
  }

  @Override
  public Map<String, String> flaws(RuleSpec rule) {
    return ANY.in(rule) > rule.kinds().size()
        ? Map.of(ANY.key(), "it is more than the rule's kinds")
        : Map.of();
  }

  @Override
  public Filter filter(Mission mission, int rule, Places sites) {
    return new CollectFilter(mission, rule, sites);
  }

  @Override
  public Summary summary(Rule rule) {
    return new KindSummary(rule, rule.spec().kinds());
  }

  @Override
  public Bound bound(RuleSpec rule, long limit) {
    return Bound.under(ANY.in(rule) == 0 ? rule.kinds().size() : ANY.in(rule));
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A site is broken once %s of %s are collected there within %s."
        .formatted(
            ANY.in(rule) == 0 ? "all" : "any " + ANY.in(rule),
            String.join(", ", rule.kinds()),
            DurationText.of(rule.withinMs()));
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    String kinds = String.join(", ", rule.kinds());
    return (ANY.in(rule) == 0 ? kinds + " were all" : ANY.in(rule) + " of " + kinds + " were")
        + " collected within "
        + DurationText.of(rule.withinMs());
  }

  @Override
  public List<EventRange> lastingPieces(List<EventRange> events) {
    return events;
  }
}
