package jigsaw.files.places;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.Settings;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The heights and hours that a feature states, in its own properties or as a geozone. Reading
 * throws IllegalArgumentException for any that cannot be obeyed.
 */
public final class FeatureTerms {
  static final String LAYER = "layer";
  private static final List<String> APPLICABILITY =
      List.of("limitedApplicability", "applicability");

  private FeatureTerms() {}

  /** Whether it is a property that {@link #read} goes by. */
  static boolean reads(String property, PlaceChoices choices) {
    return property.equals(Settings.HEIGHTS)
        ? !choices.atAllHeights()
        : !choices.always()
            && (property.equals(Settings.DURING) || APPLICABILITY.contains(property));
  }

  /** {@code outlines} gives the shape of one part of its geometry. */
  static PlaceTerms read(
      JsonNode feature, PlaceChoices choices, Function<JsonNode, Geometry> outlines) {
    List<PlaceTerms.Layer> layers = List.of();
    Hours hours = null;
    try {
      layers = choices.atAllHeights() ? layers : layers(feature, choices, outlines);
    } catch (IllegalArgumentException e) {
      throw refusal("heights", e, "'heights: ignore'", "at any height");
    }
    try {
      hours = choices.always() ? hours : hours(feature.path("properties"), choices);
    } catch (IllegalArgumentException e) {
      throw refusal("times", e, "'during: always'", "at any time");
    }
    // What bounds nothing is kept only where it overrides something.
    boolean flat = layers.stream().allMatch(layer -> layer.band().equals(HeightBand.ALL));
    return new PlaceTerms(
        flat && !choices.ruleKeys().contains(Settings.HEIGHTS) ? List.of() : layers,
        Hours.ALWAYS.equals(hours) && !choices.ruleKeys().contains(Settings.DURING) ? null : hours,
        List.of());
  }

  private static IllegalArgumentException refusal(
      String what, IllegalArgumentException cause, String waiver, String meaning) {
    return new IllegalArgumentException(
        "it applies only at some %s: %s. Correct it or take it out, or add %s to the rule if an agent %s is to count"
            .formatted(what, cause.getMessage(), waiver, meaning),
        cause);
  }

  private static List<PlaceTerms.Layer> layers(
      JsonNode feature, PlaceChoices choices, Function<JsonNode, Geometry> outlines) {
    JsonNode own = feature.path("properties").path(Settings.HEIGHTS);
    if (StatedBounds.isStated(own)) {
      return List.of(new PlaceTerms.Layer(HeightsJson.read(own), null));
    }
    StatedBounds.refuseOtherHeights(feature, choices.ignored());
    List<Map.Entry<JsonNode, JsonNode>> parts = new ArrayList<>();
    addParts(feature.path("geometry"), feature.path("geometry").path(LAYER), parts);
    if (parts.stream().noneMatch(part -> part.getValue().isObject())) {
      return List.of();
    }
    List<HeightBand> bands =
        parts.stream().map(part -> HeightsJson.readLayer(part.getValue())).toList();
    return Set.copyOf(bands).size() == 1
        ? List.of(new PlaceTerms.Layer(bands.getFirst(), null))
        : IntStream.range(0, parts.size())
            .mapToObj(
                i -> new PlaceTerms.Layer(bands.get(i), outlines.apply(parts.get(i).getKey())))
            .toList();
  }

  /** Adds each part with its layer, which is its collection's if it has none. */
  private static void addParts(
      JsonNode geometry, JsonNode outer, List<Map.Entry<JsonNode, JsonNode>> parts) {
    JsonNode layer = geometry.path(LAYER).isObject() ? geometry.get(LAYER) : outer;
    if (geometry.path("geometries").isArray()) {
      geometry.get("geometries").forEach(part -> addParts(part, layer, parts));
    } else {
      parts.add(Map.entry(geometry, layer));
    }
  }

  private static @Nullable Hours hours(JsonNode properties, PlaceChoices choices) {
    if (StatedBounds.isStated(properties.path(Settings.DURING))) {
      return HoursJson.read(properties.get(Settings.DURING));
    }
    StatedBounds.refuseOtherHours(properties, choices.ignored());
    return APPLICABILITY.stream()
        .filter(key -> key.equals(APPLICABILITY.getFirst()) || properties.path(key).isArray())
        .map(properties::path)
        .filter(StatedBounds::isStated)
        .findFirst()
        .map(HoursJson::readApplicability)
        .orElse(null);
  }

  /** Gives a feature, which has its properties, the place's geometry, heights and hours. */
  public static void write(PlaceSpec place, ObjectNode feature) {
    List<PlaceTerms.Layer> layers = place.terms().layers();
    ObjectNode properties = feature.withObjectProperty("properties");
    if (place.terms().hours() != null) {
      properties.set(Settings.DURING, HoursJson.write(place.terms().hours()));
    }
    if (layers.size() > 1) {
      ArrayNode parts =
          feature.putObject("geometry").put("type", "GeometryCollection").putArray("geometries");
      layers.forEach(
          layer ->
              parts.add(
                  layered(
                      Objects.requireNonNullElse(layer.outline(), place.shape()), layer.band())));
    } else if (layers.stream()
        .anyMatch(one -> one.band().floorAbove() != one.band().ceilingAbove())) {
      feature.set("geometry", layered(place.shape(), layers.getFirst().band()));
    } else {
      layers.forEach(only -> properties.set(Settings.HEIGHTS, HeightsJson.write(only.band())));
      feature.set("geometry", GeoJson.of(place.shape()));
    }
  }

  private static ObjectNode layered(Geometry outline, HeightBand band) {
    return GeoJson.of(outline).set(LAYER, HeightsJson.writeLayer(band));
  }
}
