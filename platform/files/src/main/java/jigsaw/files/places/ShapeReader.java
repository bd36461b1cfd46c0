package jigsaw.files.places;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.files.places.PlaceChoices.LongEdges;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Lengths;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import tools.jackson.databind.JsonNode;

/**
 * Turns a GeoJSON feature into the shape of a {@code PlaceSpec}. It throws IllegalArgumentException
 * for one that it cannot use, and reports what it repairs.
 */
final class ShapeReader {

  private final PlaceChoices choices;
  private final Consumer<String> notes;
  private final Set<String> used = new HashSet<>();

  ShapeReader(PlaceChoices choices, Consumer<String> notes) {
    this.choices = choices;
    this.notes = notes;
  }

  /** The properties on which the shape that was read rests. */
  Set<String> used() {
    return used;
  }

  Geometry read(JsonNode feature) {
    JsonNode geometry = feature.path("geometry");
    if (typeOf(geometry).equals("point") && !geometry.has("extent")) {
      Coordinate centre = position(geometry.path("coordinates"));
      double radiusM = StatedRadius.metres(feature, choices.ignored(), used::add, notes);
      return radiusM > 0
          ? polygon(Geozones.circle(centre, radiusM), LongEdges.SHORT)
          : Shapes.FACTORY.createPoint(centre);
    }
    return area(geometry);
  }

  /** A geometry that is no point. */
  Geometry area(JsonNode geometry) {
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
      case "polygon" -> parts.add(polygon(coordinates, choices.longEdges()));
      case "multipolygon" ->
          list(coordinates, "polygons")
              .forEach(rings -> parts.add(polygon(rings, choices.longEdges())));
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
    StatedBounds.allowOnly(
        extent, choices.ignored(), List.of("subType", "radius", Geozones.BESIDE_FEET));
    double radiusM = extent.path("radius").asDouble(0);
    if (extent.path(Geozones.BESIDE_FEET).booleanValue(false)) {
      radiusM *=
          switch (choices.radiusUnit()) {
            case M -> 1;
            case FT -> Lengths.Unit.FT.toMetres(1);
            case ASK ->
                throw new IllegalArgumentException(
                    "its 'uomDimensions' is FT, which some publishers mean only for heights. Is its radius"
                        + " in feet? Add 'radius_unit: ft' or 'radius_unit: m' to the rule");
          };
    }
    return polygon(Geozones.circle(centre, radiusM), LongEdges.SHORT);
  }

  private Geometry polygon(JsonNode json, LongEdges longEdges) {
    List<LinearRing> rings =
        list(json, "rings").stream().map(each -> ring(each, longEdges)).toList();
    LinearRing shell = rings.getFirst();
    LinearRing[] holes =
        rings.stream()
            .skip(1)
            .map(hole -> Antimeridian.beside(hole, shell))
            .toArray(LinearRing[]::new);
    Geometry shape = Shapes.valid(Shapes.FACTORY.createPolygon(shell, holes), notes);
    return Antimeridian.isCrossedBy(shape) ? Antimeridian.cut(shape) : shape;
  }

  private LinearRing ring(JsonNode json, LongEdges longEdges) {
    List<Coordinate> corners = new ArrayList<>();
    list(json, "positions").forEach(position -> corners.add(position(position)));
    if (new HashSet<>(corners).size() < 3) {
      throw new IllegalArgumentException("a ring needs three different corners");
    }
    if (!corners.getFirst().equals(corners.getLast())) {
      notes.accept("a ring does not end where it starts, and is closed");
      corners.add(corners.getFirst());
    }
    if (longEdges == LongEdges.ASK && Antimeridian.hasLongEdge(corners)) {
      throw new IllegalArgumentException(
          "an edge spans more than 180 degrees. Does it go the short way, across the antimeridian, or the"
              + " long way? Add 'long_edges: short' or 'long_edges: long' beside 'places'");
    }
    return Shapes.FACTORY.createLinearRing(
        Antimeridian.unwrap(longEdges == LongEdges.LONG ? Antimeridian.halved(corners) : corners));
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
