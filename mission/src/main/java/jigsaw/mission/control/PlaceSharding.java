package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.kdtree.KdNode;
import org.locationtech.jts.index.kdtree.KdTree;

/** Cuts the map into compact parts with equally many places, so a squad reports to few shards. */
final class PlaceSharding {
  private record Spot(int rule, int place, Coordinate centre) {}

  private PlaceSharding() {}

  static List<List<Integer>> shardOfPlace(Mission mission, int shardCount) {
    List<Spot> spots = new ArrayList<>();
    int[][] shards = new int[mission.rules().size()][];
    for (int rule = 0; rule < shards.length; rule++) {
      List<PlaceSpec> places = mission.rules().get(rule).places();
      shards[rule] = new int[places.size()];
      for (int place = 0; place < places.size(); place++) {
        spots.add(new Spot(rule, place, centreOf(places.get(place))));
      }
    }
    split(spots, 0, shardCount, shards);
    return Arrays.stream(shards).map(ofRule -> Arrays.stream(ofRule).boxed().toList()).toList();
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

  private static void split(List<Spot> spots, int firstShard, int shardCount, int[][] shards) {
    if (shardCount == 1) {
      spots.forEach(spot -> shards[spot.rule][spot.place] = firstShard);
      return;
    }
    Envelope box = new Envelope();
    spots.forEach(spot -> box.expandToInclude(spot.centre));
    boolean wide = box.getWidth() >= box.getHeight();
    spots.sort(Comparator.comparingDouble(spot -> wide ? spot.centre.x : spot.centre.y));
    int lowShards = shardCount / 2;
    int cut = (int) ((long) spots.size() * lowShards / shardCount);
    split(spots.subList(0, cut), firstShard, lowShards, shards);
    split(spots.subList(cut, spots.size()), firstShard + lowShards, shardCount - lowShards, shards);
  }
}
