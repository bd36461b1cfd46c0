package jigsaw.swarm.generate.fleet;

import java.util.ArrayList;
import java.util.List;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.geom.Coordinate;

/** A square of ground that several squads share, with its places. Lists start with the busiest. */
public final class WorkArea {
  public static final double SIDE_M = Stop.LANES * Stop.LANE_GAP_M;
  private static final double E7_PER_M_NORTH = Degrees.SCALE / 111_000.0;

  public final int region;
  public final List<PlannedAgent> members = new ArrayList<>();
  public final List<Site> sites = new ArrayList<>();
  public final List<Cell> cells = new ArrayList<>();
  public final List<Zone> zones = new ArrayList<>();

  private final double southE7;
  private final double westE7;
  private final double e7PerMEast;

  /** An area whose south-west corner is this far from that of the whole map. */
  WorkArea(int region, double eastM, double northM) {
    this.region = region;
    Coordinate corner = onMap(eastM, northM);
    southE7 = corner.y;
    westE7 = corner.x;
    e7PerMEast = e7PerMEastAt(southE7);
  }

  /** Where a point of the map lies. The map's corner is in open country, at 31 S, 135 E. */
  public static Coordinate onMap(double eastM, double northM) {
    double southE7 = -31.0 * Degrees.SCALE;
    return new Coordinate(
        Math.rint(135.0 * Degrees.SCALE + eastM * e7PerMEastAt(southE7)),
        Math.rint(southE7 + northM * E7_PER_M_NORTH));
  }

  /** Whether squads of two regions work here. */
  public boolean isBorder() {
    return members.stream().anyMatch(member -> member.home != members.getFirst().home);
  }

  public int latE7(double y) {
    return (int) Math.rint(southE7 + y * E7_PER_M_NORTH);
  }

  public int lonE7(double x) {
    return (int) Math.rint(westE7 + x * e7PerMEast);
  }

  private static double e7PerMEastAt(double latE7) {
    return E7_PER_M_NORTH / StrictMath.cos(Math.toRadians(latE7 / Degrees.SCALE));
  }
}
