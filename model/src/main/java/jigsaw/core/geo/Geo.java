package jigsaw.core.geo;

/**
 * Distances on the WGS 84 ellipsoid between positions in units of 10^-7 degrees. All members of a
 * shard must get the same bits, hence StrictMath.
 */
public final class Geo {
  public static final double DEGREE = 1e7;
  public static final double FULL_TURN = 360 * DEGREE;

  private static final double RADIANS = Math.PI / 180 / DEGREE;
  private static final double EQUATOR_RADIUS_M = 6_378_137;
  private static final double FLATTENING = 1 / 298.257223563;
  private static final double TABLE_STEP = DEGREE / 20;
  private static final double[] NORTH_M = new double[90 * 20 + 2];
  private static final double[] EAST_M = new double[NORTH_M.length];

  static {
    double eccentricitySquared = FLATTENING * (2 - FLATTENING);
    for (int i = 0; i < NORTH_M.length; i++) {
      double latitude = i * TABLE_STEP * RADIANS;
      double sine = StrictMath.sin(latitude);
      double w = 1 - eccentricitySquared * sine * sine;
      double normalM = EQUATOR_RADIUS_M / Math.sqrt(w);
      NORTH_M[i] = normalM * (1 - eccentricitySquared) / w * RADIANS;
      EAST_M[i] = Math.max(0, normalM * StrictMath.cos(latitude) * RADIANS);
    }
  }

  private Geo() {}

  /** Within a few parts in a million of the geodesic, except between near-antipodes. */
  public static double distanceM(double latA, double lonA, double latB, double lonB) {
    double north = latB - latA;
    double east = wrapped(lonB - lonA);
    if (Math.abs(north) > DEGREE / 2 || Math.abs(east) > DEGREE / 2) {
      return lambertM(latA, latB, east);
    }
    double middle = (latA + latB) / 2;
    double northM = north * northM(middle);
    double eastM = east * eastM(middle);
    return Math.sqrt(northM * northM + eastM * eastM);
  }

  /** Metres in one unit of latitude. */
  public static double northM(double lat) {
    return lookUp(NORTH_M, lat);
  }

  /** Metres in one unit of longitude. */
  public static double eastM(double lat) {
    return lookUp(EAST_M, lat);
  }

  /** A difference of longitudes, taken the short way round. */
  public static double wrapped(double east) {
    return Math.abs(east) <= FULL_TURN / 2 ? east : east - Math.copySign(FULL_TURN, east);
  }

  private static double lookUp(double[] table, double lat) {
    double at = Math.min(Math.abs(lat), 90 * DEGREE) * (1 / TABLE_STEP);
    int row = (int) at;
    return table[row] + (at - row) * (table[row + 1] - table[row]);
  }

  /** Lambert's formula for long lines. */
  private static double lambertM(double latA, double latB, double east) {
    double a = StrictMath.atan((1 - FLATTENING) * StrictMath.tan(latA * RADIANS));
    double b = StrictMath.atan((1 - FLATTENING) * StrictMath.tan(latB * RADIANS));
    double mean = sineSquared((a + b) / 2);
    double half = sineSquared((b - a) / 2);
    double haversine =
        Math.min(1, half + StrictMath.cos(a) * StrictMath.cos(b) * sineSquared(east * RADIANS / 2));
    double angle = 2 * StrictMath.asin(Math.sqrt(haversine));
    double sine = StrictMath.sin(angle);
    double x = (angle - sine) * mean * (1 - half) / Math.max(1 - haversine, 1e-12);
    double y = (angle + sine) * half * (1 - mean) / Math.max(haversine, 1e-30);
    return EQUATOR_RADIUS_M * (angle - FLATTENING / 2 * (x + y));
  }

  private static double sineSquared(double angle) {
    double sine = StrictMath.sin(angle);
    return sine * sine;
  }
}
