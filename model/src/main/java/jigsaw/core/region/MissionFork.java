package jigsaw.core.region;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * Divides what some nodes are the home of between one region of the roster and the rest. Both
 * slices keep every agent and place under its index, since stored evidence and verdicts name them
 * so.
 */
public final class MissionFork {
  private final Mission mission;
  private final String region;
  private final SequencedMap<String, SplitTerritory> sides = new LinkedHashMap<>();

  /**
   * @param rest the name of the side that gets all but the region
   * @param byHeirs whether a place stays with its region's {@link Heirs}
   */
  public MissionFork(
      Mission before, Territory territory, String region, String rest, boolean byHeirs) {
    this.region = region;
    Homes homes = before.homes();
    List<String> homed = regionsHomedIn(before);
    RosterPositions positions =
        new RosterPositions(ownAgents(before).mapToObj(before.agents()::get).toList());
    Heirs heirs = new Heirs(before);
    UnaryOperator<PlaceSpec> inItsRegion =
        place -> {
          if (homes.isForeign(place)) {
            return place;
          }
          RosterRegion stated = new RosterRegion(place.region());
          Set<RosterRegion> named = byHeirs ? heirs.of(stated) : Set.of(stated);
          List<String> owners =
              homed.stream().filter(one -> named.contains(new RosterRegion(one))).toList();
          return place.inRegion(
              owners.size() == 1
                  ? owners.getFirst()
                  : positions
                      .regionNearest(place.shape())
                      .filter((owners.isEmpty() ? homed : owners)::contains)
                      .orElse(owners.isEmpty() ? rest : owners.getFirst()));
        };
    mission =
        before.withRules(
            before.rules().stream().map(rule -> rule.withEachPlace(inItsRegion)).toList());

    UnaryOperator<String> sideOf = name -> name.equals(region) ? region : rest;
    Map<String, String> ofSquad = new TreeMap<>();
    ownAgents(before)
        .forEach(
            agent ->
                ofSquad.putIfAbsent(
                    before.homeSquad(agent), sideOf.apply(before.agents().get(agent).region())));
    List<Territory.Post> posts =
        homes.isSlice()
            ? territory.posts().getOrDefault(homes.own(), List.of())
            : firstPosts(before);
    for (String side : List.of(rest, region)) {
      Predicate<String> isIts = name -> sideOf.apply(name).equals(side);
      Mission places =
          MissionParts.only(
              mission,
              _ -> false,
              (rule, place) ->
                  !mission.isForeign(rule, place)
                      && isIts.test(mission.rules().get(rule).places().get(place).region()));
      sides.put(
          side,
          new SplitTerritory(
              homes.own(),
              homed.stream().filter(isIts).toList(),
              ofSquad.keySet().stream().filter(squad -> side.equals(ofSquad.get(squad))).toList(),
              FarSite.allOf(places).map(FarSite::hash).toList(),
              posts.stream()
                  .filter(post -> isIts.test(positions.regionNearest(pointAt(post)).orElse(rest)))
                  .toList()));
    }
  }

  /** The regions of the roster that the mission's nodes are the home of, in the roster's order. */
  public static List<String> regionsHomedIn(Mission mission) {
    Homes homes = mission.homes();
    return Stream.concat(
            MissionSplit.regionsOf(mission).stream(), homes.ofRegion().keySet().stream())
        .distinct()
        .filter(name -> homes.ofRegion().getOrDefault(name, homes.own()).equals(homes.own()))
        .toList();
  }

  public SplitTerritory partOf(String side) {
    return Objects.requireNonNull(sides.get(side));
  }

  /**
   * The mission's next version for one side, to which the other's agents are guests and its places
   * foreign.
   */
  public Mission slice(String own) {
    Homes before = mission.homes();
    // The earlier changes count towards the whole mission's version on one side only.
    List<Integer> copies =
        own.equals(region)
            ? IntStream.rangeClosed(1, mission.changeNumber()).boxed().toList()
            : before.copies();
    List<FarSite> farSites = new ArrayList<>(before.farSites());
    Homes homes =
        new Homes(
            own, before.ofRegion(), before.ofSquad(), copies, List.of(), true, before.summed());
    for (String side : sides.keySet()) {
      homes = partOf(side).rehomed(mission, homes, side);
      if (!side.equals(own)) {
        partOf(side)
            .sites()
            .forEach(hash -> farSites.add(new FarSite(side, hash, 0, Mission.NO_END)));
      }
    }
    return SplitTerritory.nextVersion(mission, homes.withFarSites(List.copyOf(farSites)));
  }

  private static IntStream ownAgents(Mission mission) {
    return IntStream.range(0, mission.agents().size()).filter(agent -> !mission.isGuest(agent));
  }

  /** Each region of the roster gets some, since any may be split off later. */
  private static List<Territory.Post> firstPosts(Mission whole) {
    Map<String, List<Territory.Post>> byRegion = new TreeMap<>();
    for (AgentSpec row : whole.agents()) {
      Fix start = row.start();
      if (start != null) {
        byRegion
            .computeIfAbsent(row.region(), _ -> new ArrayList<>())
            .add(new Territory.Post(start.latE7(), start.lonE7()));
      }
    }
    return byRegion.isEmpty()
        ? List.of(new Territory.Post(0, 0))
        : byRegion.values().stream()
            .flatMap(own -> Territory.thinned(own).stream())
            .distinct()
            .toList();
  }

  private static Geometry pointAt(Territory.Post post) {
    return new GeometryFactory().createPoint(new Coordinate(post.lonE7(), post.latE7()));
  }
}
