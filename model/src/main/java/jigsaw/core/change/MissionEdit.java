package jigsaw.core.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/**
 * Some items of a mission as they are to be. It can be made to any version, and leaves the rest.
 *
 * @param values states each of the items, or lacks it if it is to go. With a rule's terms come all
 *     the places that were stated under them
 */
public record MissionEdit(List<MissionItem> items, Mission values) {
  public static MissionEdit of(List<MissionItem> items, MissionItems source, Mission terms) {
    Set<MissionItem> own = Set.copyOf(items);
    List<MissionItem> stated =
        source.items().stream()
            .filter(item -> own.contains(item) || own.contains(MissionItem.ofRule(item.rule())))
            .toList();
    return new MissionEdit(List.copyOf(items), source.only(stated).toMission(terms));
  }

  public static MissionEdit retiring(String agent, Mission current) {
    Mission none = StatedMission.latest(current).withAgents(List.of());
    return of(List.of(MissionItem.ofAgent(agent)), MissionItems.of(none), none);
  }

  /**
   * The whole mission as files would state it after the edit. The rules may have changed since it
   * was made: a place follows its rule's default limit as before, and brings no removed rule back.
   *
   * @throws IllegalArgumentException if one of its places is now under a rule of another type
   */
  public Mission statedAfter(Mission current) {
    Mission stated = StatedMission.latest(current);
    MissionItems given = MissionItems.of(values);
    Mission merged = MissionItems.of(stated).with(items, given).toMission(stated);
    Set<MissionItem> own = Set.copyOf(items);
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : merged.rules()) {
      boolean setsTerms = own.contains(MissionItem.ofRule(rule.name()));
      Optional<RuleSpec> otherSide = ruleNamedAs(rule, setsTerms ? stated : values);
      if (otherSide.isEmpty()) {
        rules.add(rule);
      } else if (setsTerms || ruleNamedAs(rule, stated).isPresent()) {
        UnaryOperator<PlaceSpec> fit =
            place ->
                statesLimit(given, rule, place) == setsTerms
                    ? place
                    : moved(place, otherSide.get(), rule);
        rules.add(rule.withPlaces(rule.places().stream().map(fit).toList()));
      }
    }
    return merged
        .withRules(rules)
        .withHomes(merged.homes().withFarSites(values.homes().farSites()));
  }

  private static boolean statesLimit(MissionItems given, RuleSpec rule, PlaceSpec place) {
    MissionItem item = MissionItem.ofPlace(rule.name(), place.name());
    return given.items().contains(item) && given.placeOf(item).limit() == place.limit();
  }

  private static Optional<RuleSpec> ruleNamedAs(RuleSpec rule, Mission among) {
    return among.rules().stream().filter(one -> Unicode.same(one.name(), rule.name())).findAny();
  }

  /** A place that was stated under some terms of its rule, as it is under others. */
  static PlaceSpec moved(PlaceSpec place, RuleSpec from, RuleSpec to) {
    if (!from.type().equals(to.type())) {
      throw new IllegalArgumentException(
          "place %s is for a %s rule, and %s would be a %s rule"
              .formatted(place.name(), from.type(), to.name(), to.type()));
    }
    return place.limit() == from.defaultLimit() && to.defaultLimit() != RuleSpec.NO_LIMIT
        ? place.withLimit(to.defaultLimit())
        : place;
  }

  /**
   * Those of the items that this edit shares, or that are the rule or a place of one of its own.
   */
  public List<MissionItem> touchedAmong(List<MissionItem> others) {
    Set<MissionItem> own = Set.copyOf(items);
    Set<String> rules = items.stream().map(MissionItem::rule).collect(Collectors.toSet());
    return others.stream()
        .filter(
            item ->
                own.contains(item)
                    || own.contains(MissionItem.ofRule(item.rule()))
                    || (item.kind() == MissionItem.Kind.RULE && rules.contains(item.rule())))
        .toList();
  }

  public MissionEdit only(Predicate<MissionItem> wanted) {
    return of(items.stream().filter(wanted).toList(), MissionItems.of(values), values);
  }
}
