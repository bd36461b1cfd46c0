package jigsaw.operator.alert;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Which other regions do not answer. Each region watches the next in the region map, and goes on
 * past those that are away. So while any lives, one death is one alert, at a cost that does not
 * grow with the cluster. One thread checks, and any may read.
 */
final class RegionWatch {
  private final NodeWatch silence = new NodeWatch();
  private final UnaryOperator<List<String>> awayAmong;
  private final Set<String> away = new HashSet<>();
  private volatile List<String> watched = List.of();
  private int round;

  /** {@code awayAmong} asks those regions, and may block. */
  RegionWatch(UnaryOperator<List<String>> awayAmong) {
    this.awayAmong = awayAmong;
  }

  void check(List<String> all, String own, long nowMs) {
    List<String> ring = new ArrayList<>(all);
    Collections.rotate(ring, -ring.indexOf(own));
    ring.remove(own);
    if (ring.isEmpty()) {
      return;
    }
    Set<String> asked = new LinkedHashSet<>(throughFirstHeard(ring));
    asked.addAll(away);
    // Each has its turn, since an earlier sender may have left an alert that only this can end.
    asked.add(ring.get(Math.floorMod(round++, ring.size())));
    away.clear();
    away.addAll(awayAmong.apply(List.copyOf(asked)));
    asked.forEach(region -> silence.note(region, !away.contains(region), nowMs));
    watched = throughFirstHeard(ring);
  }

  private List<String> throughFirstHeard(List<String> ring) {
    return ring.stream().limit(ring.stream().takeWhile(away::contains).count() + 1).toList();
  }

  void forget() {
    away.clear();
    silence.forget();
  }

  /** As {@link AlertInputs#regions}. */
  Map<String, Long> regions(long nowMs) {
    Map<String, Long> known = silence.nodes(nowMs);
    known.entrySet().removeIf(one -> one.getValue() != 0 && !watched.contains(one.getKey()));
    return known;
  }
}
