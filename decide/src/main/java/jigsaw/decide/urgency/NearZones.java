package jigsaw.decide.urgency;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.Warning;

/**
 * Remembers since when each zone has been near its budget. A zone's state drops the totals that no
 * verdict needs, so it cannot show that for much longer than a window. This is not saved, and
 * changes no verdict.
 */
public final class NearZones {
  /** Each zone is looked at this often, a few at a time. */
  private static final long ROUND_MS = 2000;

  private final Rulebook rulebook;
  private final List<PlaceDecider> zones;

  /** By {@link HotPlaces#key}. */
  private final Map<Long, Long> sinceMs = new HashMap<>();

  /** How many looks there would have been by now, had they begun at time 0. */
  private long looks;

  NearZones(Rulebook rulebook, List<PlaceDecider> places) {
    this.rulebook = rulebook;
    zones = places.stream().filter(place -> isZone(ruleOf(place))).toList();
  }

  /** Only totals stand for events that no fact names. */
  static boolean isZone(Rule rule) {
    return rule.summary().unnamedMs() > 0;
  }

  /** The same warning, which may have begun earlier than the state shows. */
  public Warning extend(Warning found) {
    Long knownMs = sinceMs.get(HotPlaces.key(found.rule(), found.place()));
    return knownMs == null || knownMs >= found.sinceMs() ? found : found.since(knownMs);
  }

  void advanceTo(long nowMs) {
    long due = nowMs * zones.size() / ROUND_MS;
    for (long look = Math.max(looks, due - zones.size()); look < due; look++) {
      lookAt(zones.get((int) (look % zones.size())), nowMs);
    }
    looks = due;
  }

  private void lookAt(PlaceDecider zone, long nowMs) {
    PlaceState state = zone.findings().state();
    if (!state.usage(nowMs).close()) {
      sinceMs.remove(zone.hotKey());
    } else if (!sinceMs.containsKey(zone.hotKey())) {
      int place = HotPlaces.placeOf(zone.hotKey());
      sinceMs.put(zone.hotKey(), Warning.nearSinceMs(ruleOf(zone), place, state, nowMs));
    }
  }

  private Rule ruleOf(PlaceDecider place) {
    return rulebook.rules().get(HotPlaces.ruleOf(place.hotKey()));
  }
}
