package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Envelope;

/**
 * Finds the places around one agent. Its next fix is usually close to its last, so the places of a
 * larger box are kept, and the rule's index is asked again only when the agent leaves that box.
 */
final class NearbyPlaces {
  /** About 100 m of latitude. */
  private static final double MARGIN_E7 = 9000;

  private final OracleRule rule;
  private Envelope kept = new Envelope();
  private int[] places = {};

  NearbyPlaces(OracleRule rule) {
    this.rule = rule;
  }

  /** The same places as {@link OracleRule#placesTouching}, in a list that the caller may change. */
  List<Integer> touching(Envelope box) {
    if (!kept.covers(box)) {
      kept = box.copy();
      kept.expandBy(MARGIN_E7);
      places = rule.placesTouching(kept).stream().mapToInt(place -> place).toArray();
    }
    List<Integer> touching = new ArrayList<>();
    for (int place : places) {
      if (rule.shape(place).box().intersects(box)) {
        touching.add(place);
      }
    }
    return touching;
  }
}
