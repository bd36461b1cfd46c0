package jigsaw.core.region;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/** Makes one mission that can name whatever the records of several regions do, however old. */
public final class SliceUnion {
  private final List<AgentSpec> agents = new ArrayList<>();
  private final List<PlaceSpec> areas = new ArrayList<>();
  private final Map<Integer, ServicePeriod> services = new HashMap<>();

  /** By the rule's terms. */
  private final Map<RuleSpec, List<PlaceSpec>> places = new LinkedHashMap<>();

  private final Map<String, String> ofRegion = new HashMap<>();
  private final Map<String, String> ofSquad = new HashMap<>();
  private final Set<String> agentNames = new HashSet<>();
  private final Set<List<String>> placeNames = new HashSet<>();

  private SliceUnion() {}

  /** It is for readers only: its versions mean nothing, and no node could judge by it. */
  public static Mission of(List<Mission> slices) {
    SliceUnion union = new SliceUnion();
    slices.forEach(slice -> union.add(MissionParts.own(slice)));
    slices.forEach(
        slice ->
            union.add(
                MissionParts.only(
                    slice,
                    agent -> !union.agentNames.contains(slice.agents().get(agent).name()),
                    (rule, place) ->
                        !union.placeNames.contains(
                            List.of(
                                slice.rules().get(rule).name(),
                                slice.rules().get(rule).places().get(place).name())))));
    Mission latest = Collections.max(slices, Comparator.comparingInt(Mission::changeNumber));
    return latest
        .withContent(
            List.copyOf(union.agents),
            List.copyOf(union.areas),
            union.places.entrySet().stream()
                .map(rule -> rule.getKey().withPlaces(rule.getValue()))
                .toList(),
            new MissionHistory(
                latest.history().changesFromMs(), Map.copyOf(union.services), Map.of()))
        .withHomes(new Homes("", union.ofRegion, union.ofSquad));
  }

  private void add(Mission part) {
    int firstAgent = agents.size();
    int firstArea = areas.size();
    UnaryOperator<AgentSpec> renumber =
        row -> row.area() == AgentSpec.NO_AREA ? row : row.withArea(firstArea + row.area());
    areas.addAll(part.areas());
    ofRegion.putAll(part.homes().ofRegion());
    for (int agent = 0; agent < part.agents().size(); agent++) {
      ServicePeriod service = part.service(agent);
      if (!service.equals(ServicePeriod.WHOLE)) {
        services.put(
            agents.size(),
            service
                .withRows(renumber)
                .following(
                    service.earlierLog() == ServicePeriod.FIRST_LOG
                        ? ServicePeriod.FIRST_LOG
                        : firstAgent + service.earlierLog()));
      }
      agents.add(renumber.apply(part.agents().get(agent)));
      agentNames.add(agents.getLast().name());
      ofSquad.put(part.homeSquad(agent), part.homeOfAgent(agent));
    }
    for (RuleSpec rule : part.rules()) {
      places
          .computeIfAbsent(rule.withPlaces(List.of()), _ -> new ArrayList<>())
          .addAll(rule.places());
      rule.places().forEach(place -> placeNames.add(List.of(rule.name(), place.name())));
    }
  }
}
