package jigsaw.core.geo;

/** A flat map around one position, which settles most comparisons of short distances cheaply. */
public final class Vicinity {
  private static final double RADIUS_M = 1000;
  private static final double POLAR_LAT = 85 * Geo.DEGREE;

  /** More than the map's error in a squared distance, within the radius and off the poles. */
  private static final double MARGIN = 1.004;

  private final double lat;
  private final double lon;
  private final double northM;
  private final double eastM;
  private final double radiusSquared;

  public Vicinity(int latE7, int lonE7) {
    lat = latE7;
    lon = lonE7;
    northM = Geo.northM(lat);
    eastM = Geo.eastM(lat);
    radiusSquared = Math.abs(lat) < POLAR_LAT ? RADIUS_M * RADIUS_M : 0;
  }

  /** True only if {@link Geo#distanceM} to the position lies strictly between the two. */
  public boolean isSurelyBetween(double leastM, double mostM, int latE7, int lonE7) {
    double north = (latE7 - lat) * northM;
    double east = (lonE7 - lon) * eastM;
    double squared = north * north + east * east;
    return squared > leastM * leastM * MARGIN
        && squared * MARGIN < mostM * mostM
        && squared < radiusSquared;
  }
}
