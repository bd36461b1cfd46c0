package jigsaw.judge.oracle;

/** A point on the WGS 84 ellipsoid, in metres from the Earth's centre. */
public record Spot(double x, double y, double z) {
  static final double RADIANS_PER_E7 = Math.PI / 1.8e9;
  private static final double EQUATOR_RADIUS_M = 6_378_137;
  private static final double ECCENTRICITY_SQUARED = 6.69437999014e-3;
  private static final double MEAN_RADIUS_M = 6_371_008.8;

  public static Spot at(double latE7, double lonE7) {
    double sinLat = Math.sin(latE7 * RADIANS_PER_E7);
    double normalM = EQUATOR_RADIUS_M / Math.sqrt(1 - ECCENTRICITY_SQUARED * sinLat * sinLat);
    double fromAxisM = normalM * Math.cos(latE7 * RADIANS_PER_E7);
    return new Spot(
        fromAxisM * Math.cos(lonE7 * RADIANS_PER_E7),
        fromAxisM * Math.sin(lonE7 * RADIANS_PER_E7),
        normalM * (1 - ECCENTRICITY_SQUARED) * sinLat);
  }

  /** The chord, bent to the mean sphere: within 0.002% of the geodesic up to 1,000 km. */
  public double metresTo(Spot other) {
    double dx = x - other.x;
    double dy = y - other.y;
    double dz = z - other.z;
    double chordM = Math.sqrt(dx * dx + dy * dy + dz * dz);
    return chordM < 1000
        ? chordM
        : 2 * MEAN_RADIUS_M * Math.asin(Math.min(1, chordM / (2 * MEAN_RADIUS_M)));
  }
}
