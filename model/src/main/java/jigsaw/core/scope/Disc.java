package jigsaw.core.scope;

import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;

/** A circle that holds a box, so that one distance can rule the whole box out. */
public record Disc(int latE7, int lonE7, double radiusM) {
  public static Disc around(Box box) {
    double nearestTheEquator = Math.max(0, Math.max(box.south(), -box.north()));
    double northM = (box.north() - box.south()) / 2 * Geo.northM(Geo.FULL_TURN / 4);
    double eastM = (box.east() - box.west()) / 2 * Geo.eastM(nearestTheEquator);
    return new Disc(
        (int) ((box.south() + box.north()) / 2),
        (int) Geo.wrapped((box.west() + box.east()) / 2),
        1.001 * StrictMath.hypot(northM, eastM) + 1);
  }
}
