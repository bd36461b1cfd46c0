package jigsaw.files.places;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** The properties that {@link #read} goes by. */
  static List<String> keys(PlaceChoices choices) {
    List<String> keys = new ArrayList<>();
    if (!choices.atAllHeights()) {
      keys.add(Settings.HEIGHTS);
    }
    if (!choices.always()) {
      keys.add(Settings.DURING);
      keys.addAll(APPLICABILITY);
    }
    return keys;
  }

  /** What a geozone states in vain, since the feature's own properties restate it. */
  static Stream<String> overridden(JsonNode feature) {
    JsonNode properties = feature.path("properties");
    return Stream.concat(
        APPLICABILITY.stream()
            .filter(
                key ->
                    properties.has(key) && StatedBounds.isStated(properties.path(Settings.DURING))),
        Stream.of(LAYER)
            .filter(
                key ->
                    StatedBounds.isStated(properties.path(Settings.HEIGHTS))
                        && feature.path("geometry").findValue(key) != null));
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
      hours = choices.always() ? hours : hours(feature, choices);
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
    List<Map.Entry<JsonNode, JsonNode>> parts = new ArrayList<>();
    addParts(feature.path("geometry"), feature.path("geometry").path(LAYER), parts);
    if (parts.stream().noneMatch(part -> StatedBounds.isStated(part.getValue()))) {
      return List.of();
    }
    List<HeightBand> bands =
        parts.stream()
            .map(part -> HeightsJson.readLayer(part.getValue(), choices.ignored()))
            .toList();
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
    JsonNode layer = StatedBounds.isStated(geometry.path(LAYER)) ? geometry.get(LAYER) : outer;
    if (geometry.path("geometries").isArray()) {
      geometry.get("geometries").forEach(part -> addParts(part, layer, parts));
    } else {
      parts.add(Map.entry(geometry, layer));
    }
  }

  private static @Nullable Hours hours(JsonNode feature, PlaceChoices choices) {
    JsonNode properties = feature.path("properties");
    if (StatedBounds.isStated(properties.path(Settings.DURING))) {
      return HoursJson.read(properties.get(Settings.DURING));
    }
    List<String> ignored = choices.ignored();
    List<Hours> stated =
        APPLICABILITY.stream()
            .map(properties::path)
            .filter(StatedBounds::isStated)
            .map(json -> HoursJson.readApplicability(json, ignored))
            .distinct()
            .toList();
    if (stated.size() > 1) {
      throw new IllegalArgumentException(String.join(" and ", APPLICABILITY) + " differ");
    }
    return stated.isEmpty() ? null : stated.getFirst();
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
