package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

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
        spots.add(new Spot(rule, place, places.get(place).shape().getEnvelopeInternal().centre()));
      }
    }
    split(spots, 0, shardCount, shards);
    return Arrays.stream(shards).map(ofRule -> Arrays.stream(ofRule).boxed().toList()).toList();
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
