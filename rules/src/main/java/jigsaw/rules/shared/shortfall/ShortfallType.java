package jigsaw.rules.shared.shortfall;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Places;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.EventPattern;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.Setting;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;

/**
 * The form of another type that has {@code at_least} in place of its upper limit. It takes the same
 * pieces. Its {@link Bound} is passed where the number is reached, which here keeps the rule.
 */
public abstract class ShortfallType implements RuleType {
  private final RuleType usual;
  private final List<Setting> settings;

  protected ShortfallType(RuleType usual, List<Setting> settings) {
    this.usual = usual;
    this.settings = settings;
  }

  @Override
  public final String name() {
    return usual.name() + RuleSpec.SHORTFALL;
  }

  @Override
  public final RuleSyntax syntax() {
    return new RuleSyntax(usual.name(), settings, Settings.AT_LEAST, 1, false);
  }

  /** The rule itself must state the number, since that key is how a file chooses this form. */
  @Override
  public Map<String, String> flaws(RuleSpec rule) {
    Map<String, String> flaws = new HashMap<>(usual.flaws(rule));
    if (rule.defaultLimit() == RuleSpec.NO_LIMIT) {
      flaws.put(Settings.AT_LEAST, "the rule must state it, even if each feature has its own");
    }
    return flaws;
  }

  @Override
  public final Optional<FormatChange> introducedBy() {
    return Optional.of(FormatChange.NEW_RULE_TYPES);
  }

  /** The usual form names the same actions. No limit is ever near, so no event is hurried. */
  @Override
  public final List<RuleSpec> forOlderAgents(RuleSpec rule) {
    RuleSpec plain = rule.withoutWhen();
    long never = Integer.MAX_VALUE;
    return List.of(
        new RuleSpec(
                plain.name(), usual.name(), plain.scope(), plain.places(), plain.settings(), never)
            .withEachPlace(place -> place.withLimit(never)));
  }

  @Override
  public final List<EventPattern> patterns(RuleSpec rule) {
    return usual.patterns(rule);
  }

  @Override
  public final Filter filter(Mission mission, int rule, Places places) {
    return usual.filter(mission, rule, places);
  }

  @Override
  public final Bound bound(RuleSpec rule, long limit) {
    return Bound.under(limit);
  }

  @Override
  public final Explanation explanation(Rule rule) {
    return new ShortfallExplanation(rule, usual.explanation(rule));
  }
}
