package jigsaw.core.change;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/** A changed mission as files would state it, without its history. */
public final class StatedMission {
  private StatedMission() {}

  /**
   * What is in force once every change has applied. Applying it again would change nothing. A
   * region states only its own agents and places.
   */
  public static Mission latest(Mission mission) {
    Map<Integer, Integer> areas = new LinkedHashMap<>();
    List<AgentSpec> agents = new ArrayList<>();
    BitSet stored = new BitSet();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      AgentSpec row = mission.agents().get(agent);
      if (!mission.service(agent).leaves() && !mission.isGuest(agent)) {
        stored.set(agents.size(), mission.isStored(agent));

        agents.add(
            row.area() == AgentSpec.NO_AREA
                ? row
                : row.withArea(areas.computeIfAbsent(row.area(), _ -> areas.size())));
      }
    }
    return new Mission(
            mission.name(),
            mission.version(),
            mission.startsMs(),
            mission.endsMs(),
            mission.windowMs(),
            mission.positionErrorM(),
            agents,
            areas.keySet().stream().map(mission.areas()::get).toList(),
            rulesAt(withOwnPlaces(mission), Event.MAX_TIME_MS))
        .withStored(stored::get)
        .withTolerance(mission.tolerance())
        .withHomes(mission.homes().withFarSites(List.of()));
  }

  public static List<RuleSpec> rulesAt(Mission mission, long timeMs) {
    return mission.rules().stream()
        .map(rule -> rule.withPlaces(placesAt(rule, timeMs)))
        .filter(rule -> !rule.places().isEmpty())
        .toList();
  }

  private static Mission withOwnPlaces(Mission mission) {
    return mission.withRules(
        mission.rules().stream()
            .map(
                rule ->
                    rule.withPlaces(
                        rule.places().stream()
                            .filter(place -> !mission.homes().isForeign(place))
                            .toList()))
            .toList());
  }

  private static List<PlaceSpec> placesAt(RuleSpec rule, long timeMs) {
    return rule.places().stream()
        .filter(place -> place.span().holds(timeMs))
        .map(place -> place.during(Span.ALWAYS))
        .toList();
  }
}
