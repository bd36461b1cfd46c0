package jigsaw.files.places;

import java.util.List;
import jigsaw.files.text.Leftovers;
import tools.jackson.databind.JsonNode;

/** Tells which keys of a feature, a layer or a period state anything. */
final class StatedBounds {
  private StatedBounds() {}

  /** For a geozone's layer, circle or period, where any further key may change its meaning. */
  static void allowOnly(JsonNode json, List<String> ignored, List<String> keys) {
    new Leftovers(json.propertyNames().stream().filter(key -> isStated(json.get(key))).toList())
        .but(ignored)
        .allowOnly(keys);
  }

  static boolean isStated(JsonNode value) {
    return value.isContainer()
        ? !value.isEmpty()
        : !value.asString("").isBlank() && !value.isNull();
  }
}
