package jigsaw.core.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Places;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.scope.PlacesInBounds;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.SummedZone;

/** Which zones regions sum up for their owners. See {@link SummedZone}. */
public final class SummedZones {

  private SummedZones() {}

  /** The regions that sum the place up for that owner; mostly none. */
  public static List<String> regionsOf(Homes homes, RuleSpec rule, String place, String owner) {
    for (SummedZone zone : homes.summed()) {
      if (zone.place().equals(place)
          && zone.owner().equals(owner)
          && zone.rule().equals(rule.name())
          && RuleTypes.of(rule).canBeSummed(rule)) {
        return zone.regions();
      }
    }
    return List.of();
  }

  public static List<String> regionsOf(Mission mission, int rule, int place) {
    RuleSpec spec = mission.rules().get(rule);
    return mission.homes().summed().isEmpty()
        ? List.of()
        : regionsOf(
            mission.homes(),
            spec,
            spec.places().get(place).name(),
            mission.homeOfPlace(rule, place));
  }

  /** Whether the slice's own region sums that place up for its owner. */
  public static boolean isSummedHere(Mission slice, int rule, int place) {
    return place >= 0 && regionsOf(slice, rule, place).contains(slice.homes().own());
  }

  /** The zones of a whole mission that would make more guests than that. */
  static List<SummedZone> choose(Mission whole, int mostGuests) {
    List<SummedZone> zones = new ArrayList<>();
    if (whole.agents().size() <= mostGuests
        || whole.agents().stream()
            .anyMatch(
                row -> SummedZone.isDelegate(row.name()) || SummedZone.isDelegate(row.squad()))) {
      return zones;
    }
    Roster roster = new Roster(whole);
    List<Box> bounds = PlacesInBounds.boxesOfAllRows(whole);
    for (RuleSpec rule : whole.rules()) {
      if (!RuleTypes.of(rule).canBeSummed(rule)) {
        continue;
      }
      Places places = new Places(rule.places());
      int[] guests = new int[places.count()];
      Map<Integer, Set<String>> homes = new TreeMap<>();
      for (int squad = 0; squad < roster.squadCount(); squad++) {
        List<Integer> members = roster.members(squad);
        String home = whole.homeOfAgent(members.getFirst());
        // An agent with no bound is a guest everywhere in any case.
        if (!members.stream().allMatch(agent -> whole.agents().get(agent).isBounded())) {
          continue;
        }
        Box box = members.stream().map(bounds::get).reduce(Box::union).orElseThrow();
        for (int place : places.touching(box, Long.MIN_VALUE)) {
          if (!whole.homes().homeOf(rule.places().get(place)).equals(home)) {
            guests[place] += members.size();
            homes.computeIfAbsent(place, _ -> new TreeSet<>()).add(home);
          }
        }
      }
      homes.forEach(
          (place, regions) -> {
            if (guests[place] > mostGuests) {
              PlaceSpec zone = rule.places().get(place);
              zones.add(
                  new SummedZone(
                      rule.name(), zone.name(), whole.homes().homeOf(zone), List.copyOf(regions)));
            }
          });
    }
    return zones;
  }

  /** A first slice, with a delegate for each region that sums up one of its zones. */
  static Mission withDelegates(Mission slice) {
    Homes homes = slice.homes();
    Set<String> regions = new TreeSet<>();
    for (RuleSpec rule : slice.rules()) {
      rule.places().stream()
          .filter(place -> !homes.isForeign(place))
          .forEach(place -> regions.addAll(regionsOf(homes, rule, place.name(), homes.own())));
    }
    List<AgentSpec> agents = new ArrayList<>(slice.agents());
    Map<Integer, ServicePeriod> services = new HashMap<>(slice.history().services());
    Map<String, String> squads = new HashMap<>(homes.ofSquad());
    for (String region : regions) {
      String name = SummedZone.delegateOf(region);
      services.put(agents.size(), ServicePeriod.WHOLE.leaving(0, false));
      agents.add(delegateRow(region));
      squads.put(name, region);
    }
    return slice
        .withContent(
            List.copyOf(agents),
            slice.areas(),
            slice.rules(),
            new MissionHistory(
                slice.history().changesFromMs(),
                Map.copyOf(services),
                slice.history().revocations()))
        .withHomes(
            new Homes(
                homes.own(),
                homes.ofRegion(),
                squads,
                homes.copies(),
                homes.farSites(),
                homes.inherited(),
                homes.summed()));
  }

  /** The roster row that stands for a region's agents. */
  public static AgentSpec delegateRow(String region) {
    String name = SummedZone.delegateOf(region);
    return new AgentSpec(
        name, name, region, null, 0, List.of(), 0, AgentSpec.UNLIMITED, AgentSpec.NO_AREA, "");
  }
}
