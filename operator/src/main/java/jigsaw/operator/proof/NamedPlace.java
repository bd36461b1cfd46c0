package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/**
 * Every version that a rule's place of one name has had. A proof shows or withholds them together,
 * so that no forger can drop one and claim that the place was not in force.
 */
record NamedPlace(List<Version> versions) {
  record RuleAndPlace(String rule, String place) {
    RuleAndPlace {
      rule = Unicode.composed(rule);
      place = Unicode.composed(place);
    }
  }

  /** {@code rule} is an index in the mission. */
  record Version(int rule, PlaceSpec place) {}

  static Map<RuleAndPlace, NamedPlace> allOf(Mission mission) {
    Map<RuleAndPlace, NamedPlace> all = new LinkedHashMap<>();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      RuleSpec spec = mission.rules().get(rule);
      for (PlaceSpec place : spec.places()) {
        all.computeIfAbsent(
                new RuleAndPlace(spec.name(), place.name()), _ -> new NamedPlace(new ArrayList<>()))
            .versions
            .add(new Version(rule, place));
      }
    }
    return all;
  }

  /** {@code aliasOf} gives what stands for each permit's name. */
  String hash(String salt, UnaryOperator<String> aliasOf) {
    return Withheld.hash(
        "place",
        salt,
        out ->
            out.list(
                versions,
                (version, to) -> {
                  to.varint(version.rule).text(version.place.region());
                  MissionCodec.writePlace(withPermitsRenamed(version.place, aliasOf), to);
                }));
  }

  static PlaceSpec withPermitsRenamed(PlaceSpec place, UnaryOperator<String> rename) {
    return place.withPermits(
        place.terms().permits().stream()
            .map(
                one -> new Permit(rename.apply(one.name()), one.agents(), one.fromMs(), one.toMs()))
            .toList());
  }
}
