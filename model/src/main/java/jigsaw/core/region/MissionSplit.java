package jigsaw.core.region;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * Divides a mission among the regions that have nodes. The same input gives the same slices, and
 * {@link MissionParts#join} is the inverse.
 */
public final class MissionSplit {
  private final Mission whole;
  private final Territory territory;

  private final List<FarSite> sites;

  /** By region, the agents of its slice, and for each rule the places. */
  private final Map<String, BitSet> agents = new HashMap<>();

  private final List<Map<String, BitSet>> places = new ArrayList<>();

  /**
   * Gives every squad and place its home.
   *
   * @param regions those of the roster that have nodes. What has no position at all goes to the
   *     first
   * @throws IllegalArgumentException if one of them, or a place's region, is not on the roster
   */
  public MissionSplit(Mission mission, List<String> regions) {
    this(mission, regions, Integer.MAX_VALUE);
  }

  /** The same, where a zone is summed up if it would make more guests than that. */
  public MissionSplit(Mission mission, List<String> regions, int mostGuests) {
    Map<String, String> ofRegion = homesOfRegions(mission, regions);
    Map<String, String> ofSquad = new HashMap<>();
    Map<String, List<Territory.Post>> posts = new HashMap<>();
    regions.forEach(region -> posts.put(region, new ArrayList<>()));
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      AgentSpec row = mission.agents().get(agent);
      String home =
          ofSquad.computeIfAbsent(mission.homeSquad(agent), _ -> ofRegion.get(row.region()));
      if (row.start() != null) {
        Objects.requireNonNull(posts.get(home))
            .add(new Territory.Post(row.start().latE7(), row.start().lonE7()));
      }
    }
    posts.replaceAll((_, positions) -> Territory.thinned(positions));
    if (posts.values().stream().allMatch(List::isEmpty)) {
      posts.put(regions.getFirst(), List.of(new Territory.Post(0, 0)));
    }
    territory = new Territory(posts);
    Mission homed =
        withRegionsOfPlaces(mission, regions.getFirst())
            .withHomes(new Homes("", ofRegion, ofSquad));
    whole = homed.withHomes(homed.homes().withSummed(SummedZones.choose(homed, mostGuests)));
    Sharing sharing = new Sharing(whole, territory);
    for (int agent = 0; agent < whole.agents().size(); agent++) {
      give(agents, agent, whole.homeOfAgent(agent), sharing.ofAgent(agent));
    }
    for (int rule = 0; rule < whole.rules().size(); rule++) {
      places.add(new HashMap<>());
      for (int place = 0; place < whole.rules().get(rule).places().size(); place++) {
        give(places.get(rule), place, whole.homeOfPlace(rule, place), sharing.ofPlace(rule, place));
      }
    }
    sites = FarSite.allOf(whole).toList();
  }

  /** The regions of the roster, in the order in which it first names them. */
  public static List<String> regionsOf(Mission mission) {
    return mission.agents().stream().map(AgentSpec::region).distinct().toList();
  }

  /** The mission with its own numbering, in which each squad and place has its home. */
  public Mission whole() {
    return whole;
  }

  public Territory territory() {
    return territory;
  }

  /**
   * The region's own agents and places, its guests and its foreign places, in the whole's order.
   */
  public Mission slice(String region) {
    BitSet none = new BitSet();
    List<BitSet> ofRule = places.stream().map(held -> held.getOrDefault(region, none)).toList();
    Mission part =
        MissionParts.only(
            whole,
            agents.getOrDefault(region, none)::get,
            (rule, place) -> ofRule.get(rule).get(place));
    Map<String, String> guestSquads = new HashMap<>();
    IntStream.range(0, part.agents().size())
        .filter(agent -> !part.homeOfAgent(agent).equals(region))
        .forEach(agent -> guestSquads.put(part.homeSquad(agent), part.homeOfAgent(agent)));
    return SummedZones.withDelegates(
        part.withHomes(
            new Homes(region, whole.homes().ofRegion(), guestSquads)
                .withSummed(whole.homes().summed())
                .withFarSites(
                    sites.stream().filter(site -> !site.home().equals(region)).toList())));
  }

  private static void give(Map<String, BitSet> slices, int index, String home, Set<String> others) {
    slices.computeIfAbsent(home, _ -> new BitSet()).set(index);
    others.forEach(region -> slices.computeIfAbsent(region, _ -> new BitSet()).set(index));
  }

  private static Map<String, String> homesOfRegions(Mission mission, List<String> regions) {
    Map<String, List<AgentSpec>> rows =
        mission.agents().stream().collect(Collectors.groupingBy(AgentSpec::region));
    for (String region : regions) {
      if (!rows.containsKey(region)) {
        throw new IllegalArgumentException(
            unknownRegion("there are nodes for", region, regionsOf(mission)));
      }
    }
    RosterPositions served =
        new RosterPositions(
            mission.agents().stream().filter(row -> regions.contains(row.region())).toList());
    Map<String, String> homes = new HashMap<>();
    rows.forEach(
        (region, own) ->
            homes.put(
                region,
                regions.contains(region)
                    ? region
                    : nearest(own, served).orElse(regions.getFirst())));
    return homes;
  }

  private static Optional<String> nearest(List<AgentSpec> rows, RosterPositions served) {
    List<Territory.Post> positions =
        rows.stream()
            .map(AgentSpec::start)
            .filter(Objects::nonNull)
            .map(at -> new Territory.Post(at.latE7(), at.lonE7()))
            .toList();
    Coordinate[] points =
        Territory.thinned(positions).stream()
            .map(at -> new Coordinate(at.lonE7(), at.latE7()))
            .toArray(Coordinate[]::new);
    return points.length == 0
        ? Optional.empty()
        : served.regionNearest(new GeometryFactory().createMultiPointFromCoords(points));
  }

  private static Mission withRegionsOfPlaces(Mission mission, String fallback) {
    List<String> named = regionsOf(mission);
    RosterPositions positions = new RosterPositions(mission.agents());
    UnaryOperator<PlaceSpec> homed =
        place -> {
          if (place.region().isEmpty()) {
            return place.inRegion(positions.regionNearest(place.shape()).orElse(fallback));
          }
          int region = Unicode.indexOf(named, place.region());
          if (region < 0) {
            throw new IllegalArgumentException(
                unknownRegion("the place '" + place.name() + "' has", place.region(), named)
                    + ". Add 'ignore: [region]' to the rule if it means another sort of region");
          }
          return place.inRegion(named.get(region));
        };
    return mission.withRules(
        mission.rules().stream().map(rule -> rule.withEachPlace(homed)).toList());
  }

  private static String unknownRegion(String subject, String region, List<String> named) {
    return "%s the region '%s', but the roster's regions are %s"
        .formatted(subject, region, String.join(", ", named));
  }
}
