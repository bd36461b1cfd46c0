package jigsaw.files.places;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import org.locationtech.jts.geom.Coordinate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What the European geozone formats, ED-318 and its forerunner ED-269, add to GeoJSON. */
final class Geozones {
  /** Where an ED-269 file may keep its zones instead of under "features". */
  static final String ZONE_LIST = "UASZoneList";

  /** Marks the extent of a circle whose zone gives its heights in feet. */
  static final String BESIDE_FEET = "besideFeet";

  /** Each key of an ED-318 layer, with its name in ED-269. */
  private static final Map<String, String> LAYER_KEYS =
      Map.of(
          "uom",
          "uomDimensions",
          "lower",
          "lowerLimit",
          "lowerReference",
          "lowerVerticalReference",
          "upper",
          "upperLimit",
          "upperReference",
          "upperVerticalReference");

  private static final double MAX_RADIUS_M = 500_000;
  private static final int CIRCLE_CORNERS = 128;

  /** The sides of a circle's polygon lie outside the circle, by 0.1% of its radius at most. */
  private static final double CIRCLE_MARGIN = 1.001;

  private static final double EQUATOR_RADIUS_M = 6_378_137;
  private static final double ECCENTRICITY_SQUARED = 0.00669437999014;

  private Geozones() {}

  static boolean isZone(JsonNode feature) {
    return feature.path("properties").has("identifier")
        && feature.path("properties").has("country");
  }

  /** ED-269 says so under "restriction", and ED-318 under "type". */
  static boolean restrictsNothing(JsonNode feature) {
    return Stream.of("restriction", "type")
        .map(key -> Spelling.plain(feature.path("properties").path(key).stringValue("")))
        .anyMatch("norestriction"::equals);
  }

  /** An ED-269 zone as an ED-318 feature, and anything else as it is. */
  static JsonNode asFeature(JsonNode zone) {
    if (!zone.has("identifier") || !zone.path("geometry").isArray()) {
      return zone;
    }
    ObjectNode feature = Json.MAPPER.createObjectNode();
    feature.putObject("properties").setAll((ObjectNode) zone).remove("geometry");
    ArrayNode layers =
        feature.putObject("geometry").put("type", "GeometryCollection").putArray("geometries");
    for (JsonNode volume : zone.path("geometry")) {
      JsonNode outline = volume.path("horizontalProjection");
      if (outline.path("type").stringValue("").equalsIgnoreCase("circle")) {
        boolean feet =
            Stream.of("uom", "uomDimensions")
                .anyMatch(key -> volume.path(key).stringValue("").matches("(?i)ft|feet|foot"));
        ObjectNode centre =
            layers.addObject().put("type", "Point").set("coordinates", outline.path("center"));
        centre
            .putObject("extent")
            .setAll((ObjectNode) outline)
            .put(BESIDE_FEET, feet)
            .remove(List.of("type", "center"));
      } else {
        layers.add(outline);
      }
      if (layers.get(layers.size() - 1) instanceof ObjectNode added) {
        added
            .putObject(FeatureTerms.LAYER)
            .setAll((ObjectNode) volume)
            .remove("horizontalProjection");
      }
    }
    return feature;
  }

  /** The layer with ED-318's keys. Throws IllegalArgumentException if it gives two values. */
  static JsonNode withCurrentKeys(JsonNode stated) {
    if (!(stated.deepCopy() instanceof ObjectNode layer)) {
      return stated;
    }
    LAYER_KEYS.forEach(
        (key, former) -> {
          JsonNode value = layer.remove(former);
          if (value != null && !value.isNull()) {
            if (layer.hasNonNull(key) && !layer.get(key).equals(value)) {
              throw new IllegalArgumentException("'%s' and '%s' differ".formatted(key, former));
            }
            layer.set(key, value);
          }
        });
    return layer;
  }

  /** The coordinates of a Polygon round a circle. Throws IllegalArgumentException. */
  static ArrayNode circle(Coordinate centreE7, double radiusM) {
    if (!(radiusM > 0 && radiusM <= MAX_RADIUS_M)) {
      throw new IllegalArgumentException("a circle needs a radius, of at most 500 km");
    }
    double lat = Math.toRadians(centreE7.y / Degrees.SCALE);
    double sinLat = StrictMath.sin(lat);
    double cosLat = StrictMath.cos(lat);
    double flattening = 1 - ECCENTRICITY_SQUARED * sinLat * sinLat;
    double eastRadiusM = EQUATOR_RADIUS_M / Math.sqrt(flattening);
    double northRadiusM = eastRadiusM * (1 - ECCENTRICITY_SQUARED) / flattening;
    ArrayNode rings = Json.MAPPER.createArrayNode();
    ArrayNode ring = rings.addArray();
    for (int i = 0; i <= CIRCLE_CORNERS; i++) {
      double bearing = 2 * Math.PI * (i % CIRCLE_CORNERS) / CIRCLE_CORNERS;
      double north = CIRCLE_MARGIN * radiusM * StrictMath.cos(bearing) / northRadiusM;
      double east = CIRCLE_MARGIN * radiusM * StrictMath.sin(bearing) / eastRadiusM;
      double arc = StrictMath.hypot(north, east);
      double along = StrictMath.sin(arc) / arc;
      double sinCorner = sinLat * StrictMath.cos(arc) + cosLat * along * north;
      double turn =
          StrictMath.atan2(along * east * cosLat, StrictMath.cos(arc) - sinLat * sinCorner);
      ring.addArray()
          .add(Math.IEEEremainder(centreE7.x / Degrees.SCALE + Math.toDegrees(turn), 360))
          .add(Math.toDegrees(StrictMath.asin(sinCorner)));
    }
    return rings;
  }
}
