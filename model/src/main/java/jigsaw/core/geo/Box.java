package jigsaw.core.geo;

/** A range of latitudes and longitudes, for quick refusals. It may pass the antimeridian. */
public record Box(double south, double north, double west, double east) {
  public static final Box EVERYWHERE =
      new Box(-Geo.FULL_TURN, Geo.FULL_TURN, -Geo.FULL_TURN, Geo.FULL_TURN);

  /** Holds every point within the radius. */
  public static Box around(double lat, double lon, double radiusM) {
    return new Box(lat, lat, lon, lon).grown(radiusM);
  }

  /** Holds every point within the distance of this box. */
  public Box grown(double distanceM) {
    double rise = distanceM / Geo.northM(0) + 1;
    double eastM = Geo.eastM(Math.max(-south, north) + rise);
    double run = Math.min(Geo.FULL_TURN, 1.001 * distanceM / Math.max(eastM, 1e-18) + 1);
    return new Box(south - rise, north + rise, west - run, east + run);
  }

  public Box union(Box other) {
    return new Box(
        Math.min(south, other.south), Math.max(north, other.north),
        Math.min(west, other.west), Math.max(east, other.east));
  }

  /** For boxes that do not pass the antimeridian. */
  boolean contains(Box other) {
    return south <= other.south && other.north <= north && west <= other.west && other.east <= east;
  }

  public boolean intersects(Box other) {
    return south <= other.north
        && other.south <= north
        && (overlaps(other, 0)
            || overlaps(other, Geo.FULL_TURN)
            || overlaps(other, -Geo.FULL_TURN));
  }

  private boolean overlaps(Box other, double shift) {
    return west <= other.east + shift && other.west + shift <= east;
  }
}
