package jigsaw.files.places;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import tools.jackson.databind.JsonNode;

/**
 * Turns a GeoJSON feature into the shape of a {@link PlaceSpec}. It throws IllegalArgumentException
 * for one that it cannot use, and reports what it repairs.
 */
final class ShapeReader {
  private final Consumer<String> notes;

  ShapeReader(Consumer<String> notes) {
    this.notes = notes;
  }

  Geometry read(JsonNode feature) {
    JsonNode geometry = feature.path("geometry");
    if (typeOf(geometry).equals("point") && !geometry.has("extent")) {
      Coordinate centre = position(geometry.path("coordinates"));
      double radiusM = StatedRadius.metres(feature, notes);
      return radiusM > 0
          ? polygon(Geozones.circle(centre, radiusM))
          : Shapes.FACTORY.createPoint(centre);
    }
    List<Geometry> parts = new ArrayList<>();
    addPolygons(geometry, parts);
    return Shapes.union(parts);
  }

  private void addPolygons(JsonNode geometry, List<Geometry> parts) {
    JsonNode coordinates = geometry.path("coordinates");
    switch (geometry.has("extent") && typeOf(geometry).equals("point")
        ? "circle"
        : typeOf(geometry)) {
      case "circle" -> parts.add(circle(position(coordinates), geometry.path("extent")));
      case "polygon" -> parts.add(polygon(coordinates));
      case "multipolygon" ->
          list(coordinates, "polygons").forEach(rings -> parts.add(polygon(rings)));
      case "geometrycollection" ->
          list(geometry.path("geometries"), "geometries").forEach(each -> addPolygons(each, parts));
      case "" -> throw new IllegalArgumentException("it has no geometry");
      default ->
          throw new IllegalArgumentException(
              "a "
                  + geometry.path("type").asString()
                  + " cannot be used here; a place is one Point, a Polygon or a MultiPolygon");
    }
  }

  private Geometry circle(Coordinate centre, JsonNode extent) {
    double radiusM = extent.path("radius").asDouble(0);
    if (extent.path(Geozones.FROM_FEET).booleanValue(false)) {
      notes.accept(
          "by 'uomDimensions' its radius is in feet, which makes %s m; write M there if it is in metres"
              .formatted(Math.round(radiusM)));
    }
    return polygon(Geozones.circle(centre, radiusM));
  }

  private Geometry polygon(JsonNode json) {
    List<LinearRing> rings = list(json, "rings").stream().map(this::ring).toList();
    LinearRing shell = rings.getFirst();
    LinearRing[] holes =
        rings.stream()
            .skip(1)
            .map(hole -> Antimeridian.beside(hole, shell))
            .toArray(LinearRing[]::new);
    Geometry shape = Shapes.valid(Shapes.FACTORY.createPolygon(shell, holes), notes);
    if (!Antimeridian.isCrossedBy(shape)) {
      return shape;
    }
    notes.accept(
        "an edge spans more than 180 degrees, and is read the short way, across the antimeridian");
    return Antimeridian.cut(shape);
  }

  private LinearRing ring(JsonNode json) {
    List<Coordinate> corners = new ArrayList<>();
    list(json, "positions").forEach(position -> corners.add(position(position)));
    if (new HashSet<>(corners).size() < 3) {
      throw new IllegalArgumentException("a ring needs three different corners");
    }
    if (!corners.getFirst().equals(corners.getLast())) {
      notes.accept("a ring does not end where it starts, and is closed");
      corners.add(corners.getFirst());
    }
    return Shapes.FACTORY.createLinearRing(Antimeridian.unwrap(corners));
  }

  private static Coordinate position(JsonNode json) {
    if (!json.path(0).isNumber() || !json.path(1).isNumber()) {
      throw new IllegalArgumentException(
          "expected a position, [longitude, latitude]; check how deep the coordinates are nested");
    }
    double lon = json.get(0).asDouble();
    double lat = json.get(1).asDouble();
    try {
      Degrees.check(lat, lon);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          e.getMessage() + " (GeoJSON's order is [longitude, latitude], in WGS 84 degrees)", e);
    }
    return new Coordinate(Degrees.toE7(lon), Degrees.toE7(lat));
  }

  private static List<JsonNode> list(JsonNode json, String what) {
    if (!json.isArray() || json.isEmpty()) {
      throw new IllegalArgumentException(
          "expected a list of " + what + "; check how deep the coordinates are nested");
    }
    return json.valueStream().toList();
  }

  private static String typeOf(JsonNode geometry) {
    return geometry.path("type").stringValue("").toLowerCase(Locale.ROOT);
  }
}
