package jigsaw.files.places;

import java.math.BigDecimal;
import java.util.stream.Stream;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Polygon;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes a place's shape as a GeoJSON geometry. */
public final class GeoJson {
  private GeoJson() {}

  public static ObjectNode of(Geometry shape) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", shape.getGeometryType())
        .set("coordinates", coordinates(shape));
  }

  private static ArrayNode coordinates(Geometry shape) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    if (shape.getDimension() == 0) {
      addPosition(shape.getCoordinate(), json);
    } else if (shape instanceof LineString ring) {
      Stream.of(ring.getCoordinates()).forEach(corner -> addPosition(corner, json.addArray()));
    } else {
      Geometry parts = shape instanceof Polygon ? shape.getBoundary() : shape;
      for (int i = 0; i < parts.getNumGeometries(); i++) {
        json.add(coordinates(parts.getGeometryN(i)));
      }
    }
    return json;
  }

  private static void addPosition(Coordinate at, ArrayNode json) {
    json.add(new BigDecimal(Degrees.format(Math.round(at.x))))
        .add(new BigDecimal(Degrees.format(Math.round(at.y))));
  }
}
