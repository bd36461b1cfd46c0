package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import jigsaw.core.report.Demands;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.state.HintMap;

/**
 * What the shards demand of one stripe, and which of that its agents are told. A shard that is
 * behind goes on demanding until it has got to the pieces that it asked for. More urgent frames
 * would only put it further behind, so the agents then hear each demand for a moment only.
 */
public final class HintedPlaces {
  /** By then the agents have sent what they held, and their next events. */
  private static final long ANSWERED_MS = 500;

  private final Supplier<Rulebook> rulebook;
  private final List<Demands> demandsByShard = new ArrayList<>();
  private final List<HotPlaces> fullByShard = new ArrayList<>();

  /** When each hot place last raised its demand. */
  private final Map<Long, Long> raisedMs = new HashMap<>();

  private Demands all = Demands.NONE;
  private Demands ofAgents = Demands.NONE;
  private HotPlaces hot = HotPlaces.NONE;
  private HotPlaces full = HotPlaces.NONE;
  private HintMap forQuickLinks = HintMap.NONE;
  private HintMap forSlowLinks = HintMap.NONE;
  private boolean behind;

  HintedPlaces(Supplier<Rulebook> rulebook) {
    this.rulebook = rulebook;
  }

  /**
   * Where a hint is long on its way, there is no time to ask for the piece that is needed. Such an
   * agent is asked for every piece, and already when its cell is full. A late source or a busy node
   * makes a link seem slow too, so the agent has the last word.
   */
  public HintMap forLink(boolean slow) {
    return slow ? forSlowLinks : forQuickLinks;
  }

  /** Whether the place's facts leave at once. */
  boolean isHot(int rule, int place) {
    return hot.contains(rule, place);
  }

  /** Whether none of the place's facts may be held back. */
  boolean demandsAny(int rule, int place) {
    return !all.byPlace().isEmpty() && all.byPlace().containsKey(HotPlaces.key(rule, place));
  }

  /** Returns the places that demand more than they did. */
  HotPlaces setDemands(int shard, Demands demands, long nowMs) {
    Demands before = replace(demandsByShard, shard, demands, Demands.NONE);
    if (before.equals(demands)) {
      return HotPlaces.NONE;
    }
    all = demandsByShard.stream().reduce(Demands::union).orElseThrow();
    HotPlaces raised = demands.raisedSince(before);
    Demands next = all.ofAgents();
    if (!next.equals(ofAgents)) {
      ofAgents = next;
      hot = next.places();
      raised.keys().forEach(place -> raisedMs.put(place, nowMs));
      raisedMs.keySet().retainAll(hot.keys());
      review(nowMs);
    }
    return raised;
  }

  /** Those of the places that ask anything of their agents. Most ask only their squads. */
  HotPlaces hotAmong(HotPlaces places) {
    Set<Long> keys = new HashSet<>(places.keys());
    keys.retainAll(hot.keys());
    return new HotPlaces(keys);
  }

  /** Returns the places that have become full. */
  HotPlaces setFull(int shard, HotPlaces places, long nowMs) {
    HotPlaces before = replace(fullByShard, shard, places, HotPlaces.NONE);
    if (before.equals(places)) {
      return HotPlaces.NONE;
    }
    full = fullByShard.stream().reduce(HotPlaces.NONE, HotPlaces::union);
    review(nowMs);
    return places.minus(before);
  }

  private static <T> T replace(List<T> byShard, int shard, T next, T none) {
    while (byShard.size() <= shard) {
      byShard.add(none);
    }
    return byShard.set(shard, next);
  }

  void tick(boolean shardIsBehind, long nowMs) {
    if (behind || shardIsBehind) {
      behind = shardIsBehind;
      review(nowMs);
    }
  }

  private void review(long nowMs) {
    Demands told = ofAgents;
    if (behind) {
      told = told.only(place -> raisedMs.getOrDefault(place, nowMs) > nowMs - ANSWERED_MS);
    }
    forQuickLinks = new HintMap(rulebook.get(), told, HotPlaces.NONE);
    HotPlaces streamed = behind ? told.places() : told.places().union(full);
    forSlowLinks = new HintMap(rulebook.get(), told, streamed);
  }
}
