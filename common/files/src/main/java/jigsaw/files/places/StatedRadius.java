package jigsaw.files.places;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import tools.jackson.databind.JsonNode;

/** GeoJSON has no circles, so map editors save one as a Point with a radius somewhere beside it. */
final class StatedRadius {
  private static final Pattern METRES = Pattern.compile("(in)?(m|meters?|metres?)?");
  private static final Pattern KILOMETRES = Pattern.compile("(in)?(km|kilometers?|kilometres?)");
  private static final Pattern UNIT_KEY = Pattern.compile("(radius)?(units?|uom)");
  private static final Pattern SIZE_KEY = Pattern.compile("radius|diameter");

  private StatedRadius() {}

  /**
   * The radius in metres, or 0 if the feature states none. Notes say what was taken or ignored.
   *
   * @throws IllegalArgumentException if its value or its unit is not understood
   */
  static double metres(JsonNode feature, Consumer<String> notes) {
    double radiusM = 0;
    Deque<JsonNode> objects = new ArrayDeque<>(List.of(feature));
    while (!objects.isEmpty()) {
      JsonNode object = objects.remove();
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        JsonNode value = field.getValue();
        String key = Spelling.plain(field.getKey()).replaceAll("[()\\[\\]]", "");
        if (SIZE_KEY.matcher(key).find() && !UNIT_KEY.matcher(key).matches() && !isBlank(value)) {
          double metresPerUnit =
              key.startsWith("radius") ? metresPer(key.substring("radius".length())) : 0;
          if (metresPerUnit == 0) {
            notes.accept("'" + field.getKey() + "' is ignored; a circle has 'radius', in metres");
          } else {
            radiusM =
                Math.max(
                    radiusM,
                    length(value, key.equals("radius") ? unitBeside(object) : metresPerUnit));
          }
        } else if (value.isObject()) {
          objects.add(value);
        }
      }
    }
    if (radiusM > 0) {
      notes.accept("it is read as a circle with a radius of " + Values.format(radiusM) + " m");
    }
    return radiusM;
  }

  private static boolean isBlank(JsonNode value) {
    return value.isNull() || (value.isString() && value.asString().isBlank());
  }

  private static double length(JsonNode value, double metresPerUnit) {
    try {
      String text = value.isString() ? Values.withOneReading(value.asString()) : value.toString();
      return text.matches("(?i).*m")
          ? Values.metres(text)
          : Values.atMost(Values.number(text) * metresPerUnit, 40_000_000);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("radius: " + e.getMessage(), e);
    }
  }

  private static double unitBeside(JsonNode object) {
    for (String key : object.propertyNames()) {
      if (UNIT_KEY.matcher(Spelling.plain(key)).matches()) {
        String unit = object.path(key).asString("");
        double metresPerUnit = metresPer(Spelling.plain(unit));
        if (metresPerUnit == 0) {
          throw new IllegalArgumentException("its radius is in '" + unit + "'; give it in metres");
        }
        return metresPerUnit;
      }
    }
    return 1;
  }

  /** Zero for an unknown unit. */
  private static double metresPer(String unit) {
    if (METRES.matcher(unit).matches()) {
      return 1;
    }
    return KILOMETRES.matcher(unit).matches() ? 1000 : 0;
  }
}
