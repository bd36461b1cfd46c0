package jigsaw.files.places;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.files.text.YamlSection;

/**
 * The user's answers to the questions that a file of places can raise. A reader that needs one that
 * is not given refuses the feature, and names both readings and the key that chooses.
 *
 * @param atAllHeights whether a place that states heights applies at all of them
 * @param always whether a place that states hours or dates applies at all times
 * @param axesAsWritten whether a place that looks as if its axes were swapped is where it says
 * @param ignored properties that may be a site's size, heights or hours, and are not
 * @param ruleKeys those of {@code heights} and {@code during} for which the rule states bounds
 */
public record PlaceChoices(
    boolean atAllHeights,
    boolean always,
    boolean axesAsWritten,
    NamedBy namedBy,
    LongEdges longEdges,
    RadiusUnit radiusUnit,
    List<String> ignored,
    List<String> ruleKeys) {
  /** The keys that give these, beside a rule's or the areas' {@code places}. */
  public static final List<String> KEYS =
      List.of("heights", "during", "axes", "named_by", "long_edges", "radius_unit", "ignore");

  public static final PlaceChoices NONE =
      new PlaceChoices(
          false, false, false, NamedBy.ASK, LongEdges.ASK, RadiusUnit.ASK, List.of(), List.of());

  /** Whether a feature's own {@code id} names it, or its properties. */
  public enum NamedBy {
    ASK,
    ID,
    PROPERTY
  }

  /** Which way round the world an edge of more than 180 degrees goes. */
  public enum LongEdges {
    ASK,
    SHORT,
    LONG
  }

  /** The unit of an ED-269 circle's radius, where the zone's heights are in feet. */
  public enum RadiusUnit {
    ASK,
    M,
    FT
  }

  public static PlaceChoices of(YamlSection rule) {
    return new PlaceChoices(
        rule.mentions("heights") && !rule.isNested("heights"),
        rule.mentions("during") && !rule.isNested("during"),
        says(rule, "axes", "lon_lat"),
        oneOf(rule, "named_by", NamedBy.ASK, NamedBy.ID, NamedBy.PROPERTY),
        oneOf(rule, "long_edges", LongEdges.ASK, LongEdges.SHORT, LongEdges.LONG),
        oneOf(rule, "radius_unit", RadiusUnit.ASK, RadiusUnit.M, RadiusUnit.FT),
        rule.mentions("ignore") ? rule.scalars("ignore", name -> name) : List.of(),
        Stream.of("heights", "during").filter(rule::isNested).toList());
  }

  /** An area that holds at all heights and times only widens its agents' reach, which is safe. */
  public PlaceChoices forAreas() {
    return new PlaceChoices(
        true, true, axesAsWritten, namedBy, longEdges, radiusUnit, ignored, List.of());
  }

  private static boolean says(YamlSection rule, String key, String word) {
    return rule.optional(
        key,
        text -> {
          if (!text.equalsIgnoreCase(word)) {
            throw new IllegalArgumentException("its only value is '" + word + "'");
          }
          return true;
        },
        false);
  }

  @SafeVarargs
  private static <E extends Enum<E>> E oneOf(YamlSection rule, String key, E unset, E... values) {
    return rule.optional(key, word -> Json.constant(values, word, "value"), unset);
  }
}
