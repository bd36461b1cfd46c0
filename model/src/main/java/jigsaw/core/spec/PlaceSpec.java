package jigsaw.core.spec;

import java.util.List;
import org.locationtech.jts.geom.Geometry;

/**
 * A site, zone, cell or area as the mission states it.
 *
 * @param shape a valid point, polygon or multipolygon; x is longitude and y latitude, in whole
 *     units of 10^-7 degrees, and a shape across the antimeridian is cut there
 * @param limit a zone's {@code under} or a cell's {@code at_most}, and otherwise 0
 * @param region its feature's {@code region} property, or empty. A regional cluster fills it in
 */
public record PlaceSpec(
    String name, Geometry shape, long limit, Span span, String region, PlaceTerms terms) {
  public PlaceSpec(String name, Geometry shape, long limit, Span span) {
    this(name, shape, limit, span, "", PlaceTerms.NONE);
  }

  public PlaceSpec(String name, Geometry shape, long limit) {
    this(name, shape, limit, Span.ALWAYS);
  }

  public PlaceSpec during(Span newSpan) {
    return new PlaceSpec(name, shape, limit, newSpan, region, terms);
  }

  public PlaceSpec withLimit(long newLimit) {
    return new PlaceSpec(name, shape, newLimit, span, region, terms);
  }

  public PlaceSpec inRegion(String newRegion) {
    return new PlaceSpec(name, shape, limit, span, newRegion, terms);
  }

  public PlaceSpec withTerms(PlaceTerms newTerms) {
    return new PlaceSpec(name, shape, limit, span, region, newTerms);
  }

  public PlaceSpec withPermits(List<Permit> permits) {
    return permits.equals(terms.permits()) ? this : withTerms(terms.withPermits(permits));
  }
}
