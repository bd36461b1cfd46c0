package jigsaw.operator.reconstruction;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Fix;
import jigsaw.files.places.GeoJson;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A part of a reconstruction: GeoJSON features with their times, and what it lacks. */
final class TimedFeatures {
  static final String FEATURES = "features";
  static final String PROPERTIES = "properties";
  static final String OMITTED = "omitted";
  private static final int MOST_NAMES = 5;

  /** What a feature stands for, in the order in which they are listed. */
  enum Kind {
    PLACE,
    VERDICT,
    TRACK,
    PIECE,
    JAM,
    DOUBT
  }

  /** Why something is left out. */
  enum Why {
    CUT,
    EXPIRED,
    UNAVAILABLE,
    AWAITED,
    WITHHELD,
    UNRECORDED
  }

  private final ObjectNode json = Json.MAPPER.createObjectNode();
  private final ArrayNode omitted = json.putArray(OMITTED);
  private final ArrayNode features = json.putArray(FEATURES);

  ObjectNode json() {
    return json;
  }

  /** Returns the new feature's properties. */
  ObjectNode add(Kind kind, @Nullable JsonNode geometry, long fromMs, long toMs) {
    return features
        .addObject()
        .put("type", "Feature")
        .set("geometry", geometry)
        .putObject(PROPERTIES)
        .put("feature", Json.word(kind))
        .put("from", Times.format(fromMs))
        .put("to", Times.format(toMs));
  }

  ObjectNode addPiece(String agent, Event event, String type) {
    ObjectNode properties =
        add(Kind.PIECE, pointOf(event), event.timeMs(), event.timeMs())
            .put("agent", agent)
            .put("seq", event.seq())
            .put("type", type);
    return switch (event.type()) {
      case COLLECT -> properties.put("kind", event.label());
      case EMIT -> properties.put("amount", event.value());
      default -> properties;
    };
  }

  void omit(Why why, String text) {
    omitted.addObject().put("why", Json.word(why)).put("text", text);
  }

  /** The text is followed by some of the names. With none, nothing is left out. */
  void omit(Why why, String text, Collection<String> names) {
    if (!names.isEmpty()) {
      int more = names.size() - MOST_NAMES;
      omit(
          why,
          names.stream()
              .limit(MOST_NAMES)
              .collect(
                  Collectors.joining(", ", text + ": ", more > 0 ? " and " + more + " more" : "")));
    }
  }

  static @Nullable ObjectNode pointOf(Event event) {
    return event.hasFix() ? lineOf(List.of(fixOf(event))) : null;
  }

  static Fix fixOf(Event event) {
    return new Fix(event.timeMs(), event.latE7(), event.lonE7());
  }

  /** A point if the agent did not move, since a GIS finds a line of no length invalid. */
  static ObjectNode lineOf(List<Fix> fixes) {
    Coordinate[] corners =
        fixes.stream().map(at -> new Coordinate(at.lonE7(), at.latE7())).toArray(Coordinate[]::new);
    GeometryFactory shapes = new GeometryFactory();
    return GeoJson.of(
        Stream.of(corners).allMatch(corners[0]::equals2D)
            ? shapes.createPoint(corners[0])
            : shapes.createLineString(corners));
  }

  /** RFC 7946 wants outlines anticlockwise and holes clockwise: the reverse of the normal form. */
  static ObjectNode outlineOf(Geometry shape) {
    return GeoJson.of(shape.norm().reverse());
  }
}
