package jigsaw.files.places;

import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.ItemDistance;
import org.locationtech.jts.index.strtree.STRtree;

/** Where both numbers are below 90, only the roster can show that a place has them swapped. */
final class SwappedAxes {
  private static final double BESIDE_E7 = 0.5 * Degrees.SCALE;
  private static final double TIMES_NEARER = 10;
  private static final ItemDistance APART =
      (one, other) -> ((Envelope) one.getItem()).distance((Envelope) other.getItem());

  private final STRtree fleet = new STRtree();

  SwappedAxes(List<AgentSpec> agents) {
    for (AgentSpec agent : agents) {
      if (agent.start() != null) {
        Envelope at = new Envelope();
        at.expandToInclude(agent.start().lonE7(), agent.start().latE7());
        fleet.insert(at, at);
      }
    }
  }

  /** Whether it is far from every agent, and would lie beside one if swapped. */
  boolean seemsSwapped(Envelope place) {
    if (fleet.isEmpty()) {
      return false;
    }
    double swapped =
        distance(new Envelope(place.getMinY(), place.getMaxY(), place.getMinX(), place.getMaxX()));
    return swapped < BESIDE_E7 && distance(place) > Math.max(BESIDE_E7, TIMES_NEARER * swapped);
  }

  private double distance(Envelope place) {
    return place.distance((Envelope) fleet.nearestNeighbour(place, place, APART));
  }
}
