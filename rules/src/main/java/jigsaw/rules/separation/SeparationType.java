package jigsaw.rules.separation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.bytes.FormatChange;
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
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;

/** Broken when two agents in a place are nearer to each other than they may be. */
public final class SeparationType implements RuleType {
  /** Two fixes prove a breach only if their stamps are at most this far apart. */
  static final long PAIRED_MS = 1000;

  static final Setting.Distance AT_LEAST = new Setting.Distance("at_least", true);
  static final Setting.Distance VERTICAL = new Setting.Distance("vertical", false);

  @Override
  public RuleSyntax syntax() {
    return new RuleSyntax(
        "separation",
        List.of(AT_LEAST, VERTICAL, new Setting.Tags(Settings.BETWEEN)),
        "",
        0,
        false);
  }

  @Override
  public Map<String, String> flaws(RuleSpec rule) {
    Map<String, SettingValue> stated = rule.settings().values();
    if (!stated.containsKey(Settings.BETWEEN)) {
      return Map.of();
    }
    if (stated.containsKey(Settings.AGENTS)) {
      return Map.of(Settings.BETWEEN, "it chooses the agents, so the rule can have no 'agents'");
    }
    return rule.tags().size() == 2
        ? Map.of()
        : Map.of(
            Settings.BETWEEN,
            "expected two tags, such as [drone, crane]. For pairs with one tag, use 'agents'");
  }

  @Override
  public long withinMs(RuleSpec rule) {
    return PAIRED_MS;
  }

  @Override
  public Optional<FormatChange> introducedBy() {
    return Optional.of(FormatChange.NEW_RULE_TYPES);
  }

  /** An agent sends its fixes in a cell just as promptly as this rule needs them. */
  @Override
  public List<RuleSpec> forOlderAgents(RuleSpec rule) {
    return List.of(
        new RuleSpec(rule.name(), "occupancy", rule.scope(), rule.places(), Settings.NONE, 0)
            .withEachPlace(place -> place.withTerms(place.terms().withSettings(Settings.NONE))));
  }

  @Override
  public Filter filter(Mission mission, int rule, Places places) {
    return new PresenceFilter(mission, places);
  }

  /** No pair may be too near. */
  @Override
  public Bound bound(RuleSpec rule, long limit) {
    return Bound.atMost(0);
  }

  @Override
  public Summary summary(Rule rule) {
    return new MovementSummary(rule);
  }

  @Override
  public Explanation explanation(Rule rule) {
    return new PairExplanation(rule);
  }

  @Override
  public String describe(RuleSpec rule) {
    return "A place is broken when %s there come %s.".formatted(pairOf(rule), nearerThan(rule));
  }

  @Override
  public String describeViolation(RuleSpec rule, long limit) {
    return pairOf(rule) + " came " + nearerThan(rule);
  }

  private static String pairOf(RuleSpec rule) {
    List<String> tags = rule.settings().names(Settings.BETWEEN);
    return tags.isEmpty()
        ? "two agents"
        : "an agent tagged %s and one tagged %s".formatted(tags.getFirst(), tags.getLast());
  }

  private static String nearerThan(RuleSpec rule) {
    SettingValue ground = rule.settings().values().get(AT_LEAST.key());
    SettingValue height = rule.settings().values().get(VERTICAL.key());
    return "nearer than "
        + (ground == null ? "the place's own distance" : ground.inWords())
        + (height == null ? "" : " on the ground and " + height.inWords() + " in height");
  }
}
