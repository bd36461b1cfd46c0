package jigsaw.core.sample;

import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;

/** Test geography: whole metres east and north of one point, near enough. */
public final class Field {
  public static final long START_MS = 1_799_128_800_000L;
  private static final GeometryFactory SHAPES = new GeometryFactory();

  private Field() {}

  public static int lat(double northM) {
    return 540_000_000 + (int) Math.round(northM * 89.84);
  }

  public static int lon(double eastM) {
    return -15_000_000 + (int) Math.round(eastM * 152.5);
  }

  public static double northM(int latE7) {
    return (latE7 - lat(0)) / 89.84;
  }

  public static double eastM(int lonE7) {
    return (lonE7 - lon(0)) / 152.5;
  }

  public static Geometry point(double eastM, double northM) {
    return SHAPES.createPoint(corner(eastM, northM));
  }

  public static Geometry square(double westM, double southM, double sideM) {
    return SHAPES.createPolygon(ring(westM, southM, sideM));
  }

  /** A square whose middle, half as wide, is a hole. */
  public static Geometry frame(double westM, double southM, double sideM) {
    LinearRing hole = ring(westM + sideM / 4, southM + sideM / 4, sideM / 2);
    return SHAPES.createPolygon(ring(westM, southM, sideM), new LinearRing[] {hole});
  }

  public static Geometry triangle(double westM, double southM, double sideM) {
    Coordinate first = corner(westM, southM);
    return SHAPES.createPolygon(
        new Coordinate[] {
          first, corner(westM + sideM, southM), corner(westM, southM + sideM), first
        });
  }

  /** An agent of 10 m/s that carries the kinds a and b and senses 50 m. */
  public static AgentSpec agent(String name, double eastM) {
    Fix start = new Fix(START_MS, lat(0), lon(eastM));
    return new AgentSpec(
        name, "s", "r", start, 10, List.of("a", "b"), 50, 1000, AgentSpec.NO_AREA, "");
  }

  /**
   * Four windows of 10 s. Rule 0 wants a and b at a site within 10 s, rule 1 keeps a zone under 100
   * in 5 s, and rule 2 allows one agent in a cell. Place 0 of each is at the origin, and place 1 is
   * 5 km east.
   */
  public static Mission mission(AgentSpec... agents) {
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "jigsaw", "collection", RuleSpec.Scope.REACH, pair(0), 10_000, List.of("a", "b")),
            new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, pair(100), 5000, List.of()),
            new RuleSpec("crowding", "occupancy", RuleSpec.Scope.REACH, pair(1), 0, List.of()));
    return new Mission(
        "m", 1, START_MS, START_MS + 40_000, 10_000, 5, List.of(agents), List.of(), rules);
  }

  private static List<PlaceSpec> pair(long limit) {
    return List.of(
        new PlaceSpec("near", square(-10, -10, 20), limit),
        new PlaceSpec("far", square(5000, -10, 20), limit));
  }

  private static LinearRing ring(double westM, double southM, double sideM) {
    double eastM = westM + sideM;
    double northM = southM + sideM;
    Coordinate first = corner(westM, southM);
    return SHAPES.createLinearRing(
        new Coordinate[] {
          first, corner(eastM, southM), corner(eastM, northM), corner(westM, northM), first
        });
  }

  private static Coordinate corner(double eastM, double northM) {
    return new Coordinate(lon(eastM), lat(northM));
  }
}
