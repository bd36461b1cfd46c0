package jigsaw.agent;

import jigsaw.core.log.Height;

/** Where a robot is, in WGS 84 degrees. NaN for either of those means that it has no fix. */
public record Position(double lat, double lon, Height height) {
  public Position(double lat, double lon) {
    this(lat, lon, Height.UNKNOWN);
  }
}
