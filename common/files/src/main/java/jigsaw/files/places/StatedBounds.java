package jigsaw.files.places;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import jigsaw.core.spec.HeightBand;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Spelling;
import tools.jackson.databind.JsonNode;

/**
 * Finds heights and hours that a feature states in words of its own. Their unit, datum or time zone
 * would be a guess, and to pass over them would make lawful work a Violation.
 */
final class StatedBounds {
  private static final String UNIT = "(val|m|ft|feet|met(er|re)s|agl|a?msl)*";
  private static final Pattern FLOOR =
      Pattern.compile(
          "(floor|lower(limit)?|(min|minimum|lower)(alt|altitude|height)|altmin)" + UNIT);
  private static final Pattern CEILING =
      Pattern.compile(
          "(heights|ceiling|upper(limit)?|(max|maximum|upper)(alt|altitude|height)|altmax)" + UNIT);
  private static final Pattern HOURS =
      Pattern.compile(
          "during|(active|opening)?(hours|times)|schedule|(valid|active|effective)(from|to|until)|expir(es|y|ation)(at|on|date)?|(start|end)(date|time|datetime)?");

  private StatedBounds() {}

  /** Throws IllegalArgumentException if the feature has any, outside a geozone's layers. */
  static void refuseOtherHeights(JsonNode json, List<String> ignored) {
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      String key = Spelling.plain(field.getKey());
      JsonNode value = field.getValue();
      if (ignored.contains(field.getKey())
          || key.equals("coordinates")
          || (field.getKey().equals(FeatureTerms.LAYER)
              && (json.has("coordinates") || json.has("geometries")))) {
        continue;
      }
      if (isStated(value)
          && ((FLOOR.matcher(key).matches() && !(number(value) <= 0))
              || (CEILING.matcher(key).matches()
                  && !(number(value) >= HeightBand.STATED_NO_CEILING)))) {
        throw new IllegalArgumentException(
            "'%s' must be restated as a 'heights' property".formatted(field.getKey()));
      }
      refuseOtherHeights(value, ignored);
    }
    if (json.isArray()) {
      json.forEach(item -> refuseOtherHeights(item, ignored));
    }
  }

  /** The same for hours. */
  static void refuseOtherHours(JsonNode json, List<String> ignored) {
    if (json.isArray()) {
      json.forEach(item -> refuseOtherHours(item, ignored));
    }
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      if (ignored.contains(field.getKey()) || field.getKey().equals("coordinates")) {
        continue;
      }
      boolean hours =
          HOURS.matcher(Spelling.plain(field.getKey())).matches()
              || (field.getKey().equals("active")
                  && field.getValue().asString("").matches(".*\\d:\\d.*"));
      if (hours && isStated(field.getValue())) {
        throw new IllegalArgumentException(
            "'%s' must be restated as a 'during' property".formatted(field.getKey()));
      }
      refuseOtherHours(field.getValue(), ignored);
    }
  }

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

  /** Not a number if it is anything else, such as "FL 95". */
  private static double number(JsonNode value) {
    return value.asDouble(Double.NaN);
  }
}
