package jigsaw.core.report;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The places that are near their limit, each with what it demands of its agents. Like any hint,
 * this changes no verdict.
 *
 * @param byPlace by {@link HotPlaces#key}
 */
public record Demands(Map<Long, Long> byPlace) {
  /** The demand of a place that is far from its limit. */
  public static final long NO_DEMAND = 0;

  /** The demand that squads hold none of the place's facts back. Agents do not hear of it. */
  public static final long SQUADS_ONLY = 1;

  /** The least demand that agents hear of. They then leave no piece to wait for a hint. */
  public static final long LEAST_OF_AGENTS = SQUADS_ONLY + 1;

  /** The demand that agents send each piece at once. */
  public static final long EVERY_PIECE = Long.MAX_VALUE;

  public static final Demands NONE = new Demands(Map.of());

  public static Demands everyPieceOf(HotPlaces places) {
    Map<Long, Long> all = new HashMap<>();
    places.keys().forEach(place -> all.put(place, EVERY_PIECE));
    return new Demands(all);
  }

  /** The places that demand anything. */
  public HotPlaces places() {
    return new HotPlaces(byPlace.keySet());
  }

  /** The same without the places that ask nothing of their agents. */
  public Demands ofAgents() {
    return only(place -> of(place) > SQUADS_ONLY);
  }

  public long of(long place) {
    return byPlace.getOrDefault(place, NO_DEMAND);
  }

  /** The greater demand for each place. */
  public Demands union(Demands other) {
    if (other.byPlace.isEmpty()) {
      return this;
    }
    Map<Long, Long> both = new HashMap<>(byPlace);
    other.byPlace.forEach((place, demand) -> both.merge(place, demand, Math::max));
    return new Demands(both);
  }

  public Demands only(LongPredicate wanted) {
    Map<Long, Long> kept = new HashMap<>();
    byPlace.forEach(
        (place, demand) -> {
          if (wanted.test(place)) {
            kept.put(place, demand);
          }
        });
    return new Demands(kept);
  }

  /** The places that demand more than they did before. */
  public HotPlaces raisedSince(Demands before) {
    return only(place -> of(place) > before.of(place)).places();
  }

  /** Release 0.7.0 reads only the first list, and takes each place in it to demand every piece. */
  public void write(ByteWriter out) {
    ofAgents().places().write(out);
    out.list(
        new TreeMap<>(only(place -> of(place) != EVERY_PIECE).byPlace).entrySet(),
        (lesser, to) ->
            to.varint(HotPlaces.ruleOf(lesser.getKey()))
                .varint(HotPlaces.placeOf(lesser.getKey()))
                .varint(lesser.getValue()));
  }

  /** Reads to the end of the bytes. */
  public static Demands read(ByteReader in) {
    Map<Long, Long> byPlace = new HashMap<>(everyPieceOf(HotPlaces.read(in)).byPlace);
    for (int left = in.remaining() == 0 ? 0 : in.count(); left > 0; left--) {
      byPlace.put(HotPlaces.key(in.index(), in.index()), Math.max(SQUADS_ONLY, in.varint()));
    }
    return new Demands(byPlace);
  }
}
