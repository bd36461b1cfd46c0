package jigsaw.evidence.state;

import java.util.List;
import java.util.Map;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Shape;
import jigsaw.core.report.Demands;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rulebook;
import jigsaw.wire.agent.ToAgent.Hint;

/**
 * Gives the hint for a position. That is asked for every frame and is nearly always none, so the
 * places' bounds lie in one array.
 */
public final class HintMap {
  public static final HintMap NONE = new HintMap(List.of());

  private record Place(Shape shape, Hint hint) {}

  private final List<Place> places;

  /** For each place in turn: south, north, west and east. */
  private final double[] bounds;

  /** The {@code far} places demand every piece of an agent that finds its links long. */
  public HintMap(Rulebook rulebook, Demands demands, HotPlaces far) {
    this(
        demands.places().union(far).keys().stream()
            .map(key -> placeOf(rulebook, key, demands.of(key), far.keys().contains(key)))
            .toList());
  }

  private HintMap(List<Place> places) {
    this.places = places;
    bounds = new double[4 * places.size()];
    for (int i = 0; i < places.size(); i++) {
      Box box = places.get(i).shape.box();
      bounds[4 * i] = box.south();
      bounds[4 * i + 1] = box.north();
      bounds[4 * i + 2] = box.west();
      bounds[4 * i + 3] = box.east();
    }
  }

  private static Place placeOf(Rulebook rulebook, long key, long demand, boolean far) {
    int rule = HotPlaces.ruleOf(key);
    Map<Integer, Long> lesser = demand == Demands.NO_DEMAND ? Map.of() : Map.of(rule, demand);
    return new Place(
        rulebook.shape(rule, HotPlaces.placeOf(key)),
        demand == Demands.EVERY_PIECE
            ? new Hint(1L << rule)
            : new Hint(0, lesser, far ? 1L << rule : 0));
  }

  Hint at(int latE7, int lonE7) {
    Hint hint = Hint.NONE;
    for (int at = 0; at < bounds.length; at += 4) {
      if (latE7 >= bounds[at]
          && latE7 <= bounds[at + 1]
          && lonE7 >= bounds[at + 2]
          && lonE7 <= bounds[at + 3]
          && places.get(at / 4).shape.contains(latE7, lonE7)) {
        hint = hint.union(places.get(at / 4).hint);
      }
    }
    return hint;
  }
}
