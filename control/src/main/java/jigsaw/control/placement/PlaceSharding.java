package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.Placement;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.kdtree.KdNode;
import org.locationtech.jts.index.kdtree.KdTree;

/** Cuts the map into compact parts with equally many places, so a squad reports to few shards. */
final class PlaceSharding {
  /** A place or a squad, and the slot in which to note its shard. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Spot(int[] shards, int index, Coordinate centre, int weight) {}

  /** The shard of each rule and place, and the one in whose part of the map each squad starts. */
  record Parts(List<List<Integer>> shardOfPlace, List<Integer> shardOfSquad) {}

  private PlaceSharding() {}

  /** The parts hold equally many places, and as nearly as squads allow equally many agents. */
  static Parts cut(Mission mission, Roster roster, int shardCount) {
    List<Spot> places = new ArrayList<>();
    int[][] ofPlace = new int[mission.rules().size()][];
    for (int rule = 0; rule < ofPlace.length; rule++) {
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      ofPlace[rule] = new int[specs.size()];
      for (int place = 0; place < specs.size(); place++) {
        if (mission.isForeign(rule, place)) {
          ofPlace[rule][place] = Placement.BORDER_SHARD;
        } else {
          places.add(new Spot(ofPlace[rule], place, centreOf(specs.get(place)), 1));
        }
      }
    }
    List<Spot> squads = new ArrayList<>();
    int[] ofSquad = new int[roster.squadCount()];
    for (int squad = 0; squad < ofSquad.length; squad++) {
      List<Integer> members = roster.members(squad);
      squads.add(new Spot(ofSquad, squad, startOf(mission, members), members.size()));
    }
    split(places, squads, 0, shardCount);
    return new Parts(
        Arrays.stream(ofPlace).map(ofRule -> Arrays.stream(ofRule).boxed().toList()).toList(),
        Arrays.stream(ofSquad).boxed().toList());
  }

  /**
   * Gives each added place the shard of the one that it replaces, or else of one near it in a rule
   * of the same name. So a node that has not yet heard of a change still asks every shard that
   * holds what it was asked for, and is refused, instead of leaving the added places out.
   */
  static List<List<Integer>> extend(Mission mission, List<List<Integer>> earlier) {
    KdTree ofAnyRule = new KdTree();
    Map<String, KdTree> ofRule = new HashMap<>();
    Map<List<String>, Integer> ofName = new HashMap<>();
    for (int index = 0; index < earlier.size(); index++) {
      RuleSpec rule = mission.rules().get(index);
      for (int place = 0; place < earlier.get(index).size(); place++) {
        PlaceSpec spec = rule.places().get(place);
        int shard = earlier.get(index).get(place);
        ofAnyRule.insert(centreOf(spec), shard);
        ofRule.computeIfAbsent(rule.name(), _ -> new KdTree()).insert(centreOf(spec), shard);
        ofName.put(List.of(rule.name(), spec.name()), shard);
      }
    }
    List<List<Integer>> extended = new ArrayList<>();
    for (RuleSpec rule : mission.rules()) {
      List<Integer> shards =
          new ArrayList<>(
              extended.size() < earlier.size() ? earlier.get(extended.size()) : List.of());
      for (PlaceSpec place : rule.places().subList(shards.size(), rule.places().size())) {
        if (mission.homes().isForeign(place)) {
          shards.add(Placement.BORDER_SHARD);
          continue;
        }
        Integer replaced = ofName.get(List.of(rule.name(), place.name()));
        shards.add(
            replaced != null
                ? replaced
                : nearestShard(ofRule.getOrDefault(rule.name(), ofAnyRule), centreOf(place)));
      }
      extended.add(List.copyOf(shards));
    }
    return List.copyOf(extended);
  }

  private static int nearestShard(KdTree placed, Coordinate centre) {
    Envelope around = new Envelope(centre);
    for (double reach = 10_000; !placed.isEmpty(); reach *= 2) {
      around.expandBy(reach);
      List<?> found = placed.query(around);
      if (!found.isEmpty()) {
        return (Integer) ((KdNode) found.getFirst()).getData();
      }
    }
    return 0;
  }

  private static Coordinate centreOf(PlaceSpec place) {
    return place.shape().getEnvelopeInternal().centre();
  }

  private static Coordinate startOf(Mission mission, List<Integer> agents) {
    return agents.stream()
        .map(agent -> mission.agents().get(agent).start())
        .filter(Objects::nonNull)
        .map(fix -> new Coordinate(fix.lonE7(), fix.latE7()))
        .findFirst()
        .orElseGet(Coordinate::new);
  }

  private static void split(List<Spot> places, List<Spot> squads, int firstShard, int shardCount) {
    if (shardCount == 1) {
      Stream.concat(places.stream(), squads.stream())
          .forEach(spot -> spot.shards[spot.index] = firstShard);
      return;
    }
    Envelope box = new Envelope();
    places.forEach(spot -> box.expandToInclude(spot.centre));
    boolean wide = box.getWidth() >= box.getHeight();
    int lowShards = shardCount / 2;
    int lowPlaces = sortAndCut(places, wide, lowShards, shardCount);
    int lowSquads = sortAndCut(squads, wide, lowShards, shardCount);
    split(places.subList(0, lowPlaces), squads.subList(0, lowSquads), firstShard, lowShards);
    split(
        places.subList(lowPlaces, places.size()),
        squads.subList(lowSquads, squads.size()),
        firstShard + lowShards,
        shardCount - lowShards);
  }

  /** Returns how many spots, from the west or the south, fit into the low shards' share. */
  private static int sortAndCut(List<Spot> spots, boolean wide, int lowShards, int shardCount) {
    spots.sort(Comparator.comparingDouble(spot -> wide ? spot.centre.x : spot.centre.y));
    long room = spots.stream().mapToLong(Spot::weight).sum() * lowShards / shardCount;
    int cut = 0;
    while (cut < spots.size() && spots.get(cut).weight <= room) {
      room -= spots.get(cut++).weight;
    }
    return cut;
  }
}
