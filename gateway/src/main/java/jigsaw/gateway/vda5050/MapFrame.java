package jigsaw.gateway.vda5050;

import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;

/**
 * Where a map lies on Earth. Its axes are right-handed and in metres.
 *
 * @param rotation of its x axis, in degrees anticlockwise from east
 */
public record MapFrame(int latE7, int lonE7, double rotation) {
  /** The Earth is taken as flat, which is off by about a metre at this distance. */
  static final double MOST_M = 5000;

  /** The position at that point of the map. */
  Event fix(long timeMs, double xM, double yM) {
    double angle = Math.toRadians(rotation);
    double eastM = xM * Math.cos(angle) - yM * Math.sin(angle);
    double northM = xM * Math.sin(angle) + yM * Math.cos(angle);
    double lat = latE7 + northM / Geo.northM(latE7);
    double lon = Geo.wrapped(lonE7 + eastM / Geo.eastM((lat + latE7) / 2));
    return Event.position(timeMs, (int) Math.round(lat), (int) Math.round(lon));
  }
}
