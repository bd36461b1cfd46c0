package jigsaw.core.region;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import jigsaw.core.scope.Disc;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/** Finds the roster position that is nearest to a place. */
public final class RosterPositions {
  private static final double FIRST_RADIUS_M = 500;
  private static final double HALF_THE_EQUATOR_M = 20_100_000;

  private record Position(int row, String region, int latE7, int lonE7) {}

  private final STRtree tree = new STRtree();

  public RosterPositions(List<AgentSpec> roster) {
    for (int row = 0; row < roster.size(); row++) {
      Fix at = roster.get(row).start();
      if (at != null) {
        tree.insert(
            new Envelope(at.lonE7(), at.lonE7(), at.latE7(), at.latE7()),
            new Position(row, roster.get(row).region(), at.latE7(), at.lonE7()));
      }
    }
  }

  /**
   * The roster region of the nearest position, if there is any. Of several inside the place, the
   * one nearest to its middle counts, and then the earliest row.
   */
  public Optional<String> regionNearest(Geometry place) {
    return nearest(place).map(Position::region);
  }

  /** The same position's row. */
  public Optional<Integer> rowNearest(Geometry place) {
    return nearest(place).map(Position::row);
  }

  private Optional<Position> nearest(Geometry place) {
    Shape shape = new Shape(place);
    Disc middle = Disc.around(shape.box());
    Comparator<Position> nearness =
        Comparator.<Position>comparingDouble(at -> shape.distanceM(at.latE7, at.lonE7))
            .thenComparingDouble(
                at -> Geo.distanceM(middle.latE7(), middle.lonE7(), at.latE7, at.lonE7))
            .thenComparingInt(Position::row);
    for (double radiusM = FIRST_RADIUS_M; ; radiusM *= 2) {
      Optional<Position> nearest = within(shape.box().grown(radiusM)).min(nearness);
      if (radiusM > HALF_THE_EQUATOR_M
          || (nearest.isPresent()
              && shape.distanceM(nearest.get().latE7, nearest.get().lonE7) <= radiusM)) {
        return nearest;
      }
    }
  }

  private Stream<Position> within(Box box) {
    return Stream.of(-Geo.FULL_TURN, 0.0, Geo.FULL_TURN)
        .<List<?>>map(
            shift ->
                tree.query(
                    new Envelope(box.west() + shift, box.east() + shift, box.south(), box.north())))
        .flatMap(List::stream)
        .map(Position.class::cast);
  }
}
