package jigsaw.operator.alert;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.spec.Mission;
import jigsaw.decide.settle.Warning;
import jigsaw.operator.explain.NearPlaces;
import jigsaw.operator.status.Regions;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which places have lately been near their limit, as this node has seen them. One thread looks, and
 * any may read.
 */
final class NearWatch {
  /**
   * A place counts as near until it has not been for this long, so that it cannot flood a pager.
   */
  static final long CALM_MS = 60_000;

  /**
   * A place that has been near.
   *
   * @param content as {@link NearPlaces#toJson} last gave it
   * @param isOf says whether the place concerns a region
   */
  record Near(ObjectNode content, Predicate<String> isOf, long sinceMs, long lastMs) {}

  /**
   * What the looks so far have shown.
   *
   * @param places by {@link #nameOf}, those that have been near within {@link #CALM_MS}
   * @param whole whether every shard has answered for all that time, so that no other has been
   */
  record Seen(Map<String, Near> places, boolean whole) {
    static final Seen NOTHING = new Seen(Map.of(), false);
  }

  private volatile Seen seen = Seen.NOTHING;
  private long wholeSinceMs = Mission.NO_END;

  /** It is short and plain whatever the names are, since it goes into ids and headers. */
  static String nameOf(String rule, String place) {
    byte[] names = new ByteWriter().text(rule).text(place).toBytes();
    return HexFormat.of().formatHex(Sha256.newDigest().digest(names), 0, 8);
  }

  Seen seen() {
    return seen;
  }

  /**
   * Takes a look at this region's own places, which has just ended. {@code regions} are those of
   * the same mission.
   */
  void note(Mission mission, Regions regions, Situation found, long nowMs) {
    Map<String, Near> places = new HashMap<>(seen.places);
    for (Warning at : found.warnings()) {
      ObjectNode content = NearPlaces.toJson(mission, at);
      places.put(
          nameOf(content.path("rule").asString(), content.path("place").asString()),
          new Near(
              content,
              region -> regions.holds(region, at.rule(), at.place()),
              at.sinceMs() == Warning.UNTOLD ? nowMs : at.sinceMs(),
              nowMs));
    }
    places.values().removeIf(near -> nowMs - near.lastMs >= CALM_MS);
    wholeSinceMs =
        found.unavailableShards().isEmpty() ? Math.min(wholeSinceMs, nowMs) : Mission.NO_END;
    seen = new Seen(places, wholeSinceMs <= nowMs - CALM_MS);
  }

  /** What is not watched goes stale. */
  void forget() {
    seen = Seen.NOTHING;
    wholeSinceMs = Mission.NO_END;
  }
}
