package jigsaw.files.places;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import tools.jackson.databind.JsonNode;

/** GeoJSON has no circles, so map editors save one as a Point with a radius somewhere beside it. */
final class StatedRadius {
  private static final Pattern UNIT_KEY = Pattern.compile("(radius)?(units?|uom)");
  private static final Pattern SIZE_KEY =
      Pattern.compile(
          "radius|diameter|buffer|(?<![a-z])(r|rad|range|size|width|extent|dist|distance|standoff|setback|margin|exclusion|perimeter|[a-z]+ (k?m|ft|feet|(kilo)?met(er|re)s?))(?![a-z])");

  private StatedRadius() {}

  /**
   * The radius in metres, or 0 if the feature states none. A note says what was taken.
   *
   * @throws IllegalArgumentException if its value or its unit is not understood, or a property that
   *     is not {@code ignored} may be its size
   */
  static double metres(
      JsonNode feature, List<String> ignored, Consumer<String> used, Consumer<String> notes) {
    double radiusM = 0;
    Deque<JsonNode> objects = new ArrayDeque<>(List.of(feature));
    while (!objects.isEmpty()) {
      JsonNode object = objects.remove();
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        JsonNode value = field.getValue();
        String key = Spelling.plain(field.getKey()).replaceAll("[()\\[\\]]", "");
        if (ignored.contains(field.getKey())) {
          continue;
        }
        if (mayBeSize(field.getKey(), value) && !UNIT_KEY.matcher(key).matches()) {
          double metresPerUnit =
              key.startsWith("radius") ? metresPer(key.substring("radius".length())) : 0;
          if (metresPerUnit == 0) {
            throw new IllegalArgumentException(
                "it is a point with '%1$s'. Is that its size? If so, give it as 'radius', in metres. Add 'ignore: [%1$s]' to the rule if not"
                    .formatted(field.getKey()));
          } else {
            used.accept(field.getKey());
            radiusM =
                Math.max(
                    radiusM,
                    length(value, key.equals("radius") ? unitBeside(object, used) : metresPerUnit));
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

  /** Whether that key is of the sort that gives a radius or its unit. */
  static boolean mayRead(String key) {
    return Spelling.plain(key).startsWith("radius")
        || UNIT_KEY.matcher(Spelling.plain(key)).matches();
  }

  private static boolean mayBeSize(String key, JsonNode value) {
    String words = Spelling.words(key);
    String text = value.isString() ? value.asString() : value.toString();
    return SIZE_KEY.matcher(words).find()
        && !words.matches(".*\\b(alt|altitude|height|elev|elevation|floor|ceiling)\\b.*")
        && !value.isNull()
        && !text.isBlank()
        && (words.contains("radius") || text.matches("(?s).*[1-9].*"));
  }

  private static double length(JsonNode value, double metresPerUnit) {
    try {
      String text = value.isString() ? Values.withOneReading(value.asString()) : value.toString();
      return text.matches(".*\\p{L}")
          ? Values.metres(text)
          : Values.atMost(Values.number(text) * metresPerUnit, 40_000_000);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("radius: " + e.getMessage(), e);
    }
  }

  private static double unitBeside(JsonNode object, Consumer<String> used) {
    for (String key : object.propertyNames()) {
      if (UNIT_KEY.matcher(Spelling.plain(key)).matches()) {
        used.accept(key);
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
    String word = unit.replaceFirst("^in(?=.)", "");
    return word.isEmpty()
        ? 1
        : Lengths.Unit.named(word).map(known -> known.toMetres(1)).orElse(0.0);
  }
}
