package jigsaw.evidence.report;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.report.HotPlaces;

/**
 * The hot places whose agents are hinted. A shard that is behind goes on calling a place hot until
 * it has got to the pieces that it asked for. More urgent frames would only put it further behind.
 */
final class HintedPlaces {
  /** By then the agents have sent what they held, and their next events. */
  private static final long ANSWERED_MS = 500;

  private final Map<Long, Long> hotSinceMs = new HashMap<>();
  private HotPlaces all = HotPlaces.NONE;
  private HotPlaces full = HotPlaces.NONE;
  private HotPlaces hot = HotPlaces.NONE;
  private HotPlaces hotOrFull = HotPlaces.NONE;
  private boolean behind;

  HotPlaces hot() {
    return hot;
  }

  HotPlaces hotOrFull() {
    return hotOrFull;
  }

  void setHot(HotPlaces places, long nowMs) {
    all = places;
    hotSinceMs.keySet().retainAll(places.keys());
    places.keys().forEach(place -> hotSinceMs.putIfAbsent(place, nowMs));
    review(nowMs);
  }

  void setFull(HotPlaces places, long nowMs) {
    full = places;
    review(nowMs);
  }

  void tick(boolean shardIsBehind, long nowMs) {
    if (behind || shardIsBehind) {
      behind = shardIsBehind;
      review(nowMs);
    }
  }

  private void review(long nowMs) {
    hot = behind ? hotOnlyAfter(nowMs - ANSWERED_MS) : all;
    hotOrFull = behind ? hot : hot.union(full);
  }

  private HotPlaces hotOnlyAfter(long timeMs) {
    return new HotPlaces(
        hotSinceMs.entrySet().stream()
            .filter(place -> place.getValue() > timeMs)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()));
  }
}
