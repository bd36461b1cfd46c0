package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Spelling;

/** The home of each agent, squad and place in one region's mission, by name. */
public final class NamedHomes {
  private final Homes homes;
  private final Map<String, String> ofAgent = new HashMap<>();
  private final Map<String, String> ofGateway = new HashMap<>();

  /** A name may have had several homes, if it was removed and added again. */
  private record Tenure(String rule, String home, Span span) {}

  private final Map<String, List<Tenure>> ofPlace = new HashMap<>();

  private final Set<String> ownRegions = new HashSet<>();

  public NamedHomes(Mission mission) {
    homes = mission.homes();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      ofAgent.put(mission.agents().get(agent).name(), mission.homeOfAgent(agent));
      if (mission.agents().get(agent).hasGateway()) {
        // A gateway that serves several regions has an incident in each.
        ofGateway.merge(
            GatewayParty.of(mission.agents().get(agent)),
            mission.homeOfAgent(agent),
            (held, other) -> other.equals(homes.own()) ? other : held);
      }
      if (!mission.isGuest(agent)) {
        ownRegions.add(mission.agents().get(agent).region());
      }
    }
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        ofPlace
            .computeIfAbsent(place.name(), _ -> new ArrayList<>(1))
            .add(new Tenure(rule.name(), homes.homeOf(place), place.span()));
      }
    }
  }

  public Optional<String> ofAgent(String name) {
    return Optional.ofNullable(ofAgent.get(Spelling.spelling(ofAgent.keySet(), name)));
  }

  /** The owners of the places of that name, under any rule and at any time. */
  public Collection<String> ofPlace(String name) {
    return ofPlace.getOrDefault(Spelling.spelling(ofPlace.keySet(), name), List.of()).stream()
        .map(Tenure::home)
        .toList();
  }

  /** Whether this region is the place's home at any time in {@code [fromMs, toMs)}. */
  public boolean owns(String rule, String place, long fromMs, long toMs) {
    return (rule.equals(Names.LIMITS) || !homes.isSlice())
        ? of(rule, place).equals(homes.own())
        : tenures(rule, place)
            .anyMatch(
                one ->
                    one.home.equals(homes.own())
                        && one.span.fromMs() < toMs
                        && fromMs < one.span.toMs());
  }

  private Stream<Tenure> tenures(String rule, String place) {
    return ofPlace.getOrDefault(place, List.of()).stream().filter(one -> one.rule.equals(rule));
  }

  /** Whether this is the home of some agent in that region of the roster. */
  public boolean hasOwnAgentIn(String region) {
    return ownRegions.contains(region);
  }

  /** That of the squad, agent or place that it is about. */
  public String of(Incident incident) {
    if (incident.isOfSquad()) {
      return ofGateway.getOrDefault(incident.place(), homes.homeOfSquad(incident.place()));
    }
    return at(incident.rule(), incident.place(), incident.toMs() - 1);
  }

  /** For limits, the place is an agent. One that is not known is at home here. */
  public String of(String rule, String place) {
    return at(rule, place, Mission.NO_END);
  }

  private String at(String rule, String place, long timeMs) {
    return rule.equals(Names.LIMITS)
        ? ofAgent.getOrDefault(place, homes.own())
        : tenures(rule, place)
            .filter(one -> one.span.fromMs() <= timeMs)
            .max(Comparator.comparingLong(one -> one.span.fromMs()))
            .map(Tenure::home)
            .orElse(homes.own());
  }

  /** Whether it is about what another region is the home of, which may have an incident too. */
  public boolean isBorrowed(Incident incident) {
    return homes.isSlice() && !of(incident).equals(homes.own());
  }
}
