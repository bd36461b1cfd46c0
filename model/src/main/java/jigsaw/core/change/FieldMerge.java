package jigsaw.core.change;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import org.jspecify.annotations.Nullable;

/**
 * Makes a plan's edits to an item that other orders may have changed since. Each item is built by
 * its full constructor, so a new field does not compile until it is merged here.
 */
final class FieldMerge {
  private FieldMerge() {}

  /** Settings mean something only under their type, so a new type brings all its own. */
  static RuleSpec ofRule(Versions<RuleSpec> rule) {
    if (rule.of(RuleSpec::type).isEdited()) {
      return rule.planned();
    } else if (!rule.present().type().equals(rule.planned().type())) {
      throw new IllegalArgumentException(
          "it changes %s as a %s rule".formatted(rule.planned().name(), rule.planned().type()));
    }
    Map<String, SettingValue> settings = new TreeMap<>();
    Stream.of(rule.planned(), rule.present())
        .flatMap(one -> one.settings().values().keySet().stream())
        .forEach(
            key ->
                rule.merged(one -> Optional.ofNullable(one.settings().values().get(key)))
                    .ifPresent(value -> settings.put(key, value)));
    return new RuleSpec(
        rule.planned().name(),
        rule.planned().type(),
        rule.merged(RuleSpec::scope),
        List.of(),
        new Settings(settings),
        rule.merged(RuleSpec::defaultLimit));
  }

  /** Its limit depends on its rule, and so is given. Only permits from {@code fromMs} are kept. */
  static PlaceSpec ofPlace(Versions<PlaceSpec> place, long limit, long fromMs) {
    Versions<List<Permit>> permits = place.of(one -> one.terms().permits());
    return new PlaceSpec(
        place.planned().name(),
        place.merged(PlaceSpec::shape),
        limit,
        place.planned().span(),
        place.merged(PlaceSpec::region),
        new PlaceTerms(
            place.merged(one -> one.terms().layers()),
            place.merged(one -> Optional.ofNullable(one.terms().hours())).orElse(null),
            permits.isEdited()
                ? new PermitMerge(fromMs).of(permits)
                : PermitHistory.during(place.present(), fromMs, Mission.NO_END),
            place.merged(one -> one.terms().settings())));
  }

  /** Takes and gives a row with its area, as {@link MissionItems} holds it. */
  static Mission ofAgent(Versions<Mission> alone) {
    Versions<AgentSpec> row = alone.of(one -> one.agents().getFirst());
    List<String> groups = row.merged(one -> List.of(one.squad(), one.region()));
    List<PlaceSpec> area = ofArea(alone.of(Mission::areas));
    AgentSpec merged =
        new AgentSpec(
            row.planned().name(),
            groups.getFirst(),
            groups.getLast(),
            row.present().start(),
            row.merged(AgentSpec::maxSpeedMps),
            row.mergedNames(AgentSpec::kinds),
            row.merged(AgentSpec::sensorRangeM),
            row.merged(AgentSpec::maxEmit),
            area.isEmpty() ? AgentSpec.NO_AREA : 0,
            row.present().key(),
            ofRangeLimit(row.of(one -> Optional.ofNullable(one.rangeLimit()))),
            row.mergedNames(AgentSpec::tags),
            row.merged(AgentSpec::maxHeightM),
            row.merged(AgentSpec::gateway));
    return alone.present().withAgents(List.of(merged)).withAreas(area);
  }

  /** A plan that redraws an area does not bring back an agent that has been given another. */
  private static List<PlaceSpec> ofArea(Versions<List<PlaceSpec>> area) {
    Versions<List<String>> name = area.of(one -> one.stream().map(PlaceSpec::name).toList());
    return name.isEdited() || name.planned().equals(name.present())
        ? area.merged(one -> one)
        : area.present();
  }

  static @Nullable RangeLimit ofRangeLimit(Versions<Optional<RangeLimit>> given) {
    if (given.all().anyMatch(Optional::isEmpty)) {
      return given.merged(one -> one).orElse(null);
    }
    Versions<RangeLimit> rangeLimit = given.of(Optional::orElseThrow);
    List<Integer> base = rangeLimit.merged(one -> List.of(one.baseLatE7(), one.baseLonE7()));
    return new RangeLimit(base.getFirst(), base.getLast(), rangeLimit.merged(RangeLimit::rangeM));
  }
}
