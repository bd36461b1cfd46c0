package jigsaw.files.places;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.spec.Settings;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gathers the members and properties that one file's places do not use. GeoJSON allows any, so it
 * throws IllegalArgumentException only for one that could change a verdict.
 */
final class ForeignMembers {
  private static final String METADATA = "metadata";
  private static final String VALID_FROM = "validFrom";
  private static final String VALID_TO = "validTo";
  private static final List<String> OF_A_GEOMETRY =
      List.of("type", "coordinates", "geometries", "extent", FeatureTerms.LAYER, "crs", "bbox");

  private static final String ENDED =
      "inactive|disabled|deleted|revoked|expired|cancell?ed|withdrawn|suspended|archived|draft";
  private static final Pattern SAYS_ENDED = Pattern.compile("(is)?(" + ENDED + ")");
  private static final Pattern SAYS_IN_FORCE =
      Pattern.compile("status|(is)?(active|enabled|valid|inforce)");
  private static final Pattern YES =
      Pattern.compile(
          "true|yes|y|1|ok|active|enabled|valid|inforce|current|permanent|published|approved");
  private static final Pattern NO = Pattern.compile("false|no|n|0");

  private static final Pattern SAYS_LIMIT =
      Pattern.compile(
          "(agent|drone|robot|vehicle)?(limit|capacity|quota)|max(imum)?(num|numberof)?(agents|drones|robots|vehicles|uas|uavs|count|occupancy)?");
  private static final Pattern SAYS_MARGIN =
      Pattern.compile("(buffer|standoff|setback|margin)(dist(ance)?|width)?");

  private final RuleSyntax rule;
  private final PlaceChoices choices;
  private final Set<String> leftOut = new TreeSet<>();
  private boolean anyMeasured;

  ForeignMembers(RuleSyntax rule, PlaceChoices choices) {
    this.rule = rule;
    this.choices = choices;
  }

  Set<String> leftOut() {
    return leftOut;
  }

  /**
   * @param used the properties that were read
   * @param wanted those that would have been
   * @param hasHeights whether the place has heights of its own
   */
  void ofFeature(JsonNode feature, Set<String> used, List<String> wanted, boolean hasHeights) {
    boolean measured =
        hasHeights
            || used.stream().map(Spelling::plain).anyMatch("radius"::equals)
            || feature.path("geometry").findValue("extent") != null;
    anyMeasured |= measured;
    FeatureTerms.overridden(feature).forEach(leftOut::add);
    leave(
        feature,
        List.of("type", "id", "geometry", "properties", "crs", "bbox"),
        List.of("properties"),
        measured);
    leave(feature.path("properties"), used, wanted, measured);
    ofGeometry(feature.path("geometry"), measured);
    refuseOwnTerms(feature.path("properties"), used);
  }

  /** Asks about a property by which a place seems to set terms that only its rule can. */
  private void refuseOwnTerms(JsonNode properties, Set<String> used) {
    for (String key :
        new Leftovers(properties.propertyNames()).but(used).but(choices.ignored()).names()) {
      JsonNode value = properties.get(key);
      String word = Lengths.withoutUnit(key);
      if (!StatedBounds.isStated(value)) {
        continue;
      }
      if (SAYS_MARGIN.matcher(word).matches() && value.toString().matches(".*[1-9].*")) {
        throw question(key, "Does it widen the place? If so, draw that outline");
      } else if (rule.hasLimit()
          && !properties.hasNonNull(rule.limitKey())
          && SAYS_LIMIT.matcher(Spelling.plain(key)).matches()
          && value.asString("").matches("[\\d.]+")) {
        throw question(key, "Is it the place's '" + rule.limitKey() + "'? If so, name it that");
      } else if (!rule.settings().isEmpty()
          && (word.equals(Settings.AGENTS)
              || rule.settings().stream().anyMatch(setting -> setting.key().equals(word)))) {
        throw question(
            key, "Is it the place's own '" + word + "'? If so, give that a rule of its own");
      }
    }
  }

  private void ofGeometry(JsonNode geometry, boolean measured) {
    leave(geometry, OF_A_GEOMETRY, List.of("extent", FeatureTerms.LAYER), measured);
    geometry.path("geometries").forEach(part -> ofGeometry(part, measured));
  }

  /** Takes what stands beside the features, after them, for a mission of those times. */
  void ofCollection(ObjectNode top, List<String> wanted, long startsMs, long endsMs) {
    ObjectNode rest = top.deepCopy();
    if (rest.path(METADATA) instanceof ObjectNode metadata) {
      if (isBound(metadata, VALID_FROM) && timeOf(metadata, VALID_FROM) > startsMs) {
        throw outOfDate(metadata, VALID_FROM, "before");
      }
      if (isBound(metadata, VALID_TO) && timeOf(metadata, VALID_TO) < endsMs) {
        throw outOfDate(metadata, VALID_TO, "after");
      }
      leave(metadata, List.of(VALID_FROM, VALID_TO), List.of(VALID_FROM, VALID_TO), anyMeasured);
      metadata.remove(List.of(VALID_FROM, VALID_TO));
    }
    if (!choices.atAllHeights() && !choices.ruleKeys().contains(Settings.HEIGHTS)) {
      StatedBounds.refuseOtherHeights(rest, choices.ignored());
    }
    if (!choices.always() && !choices.ruleKeys().contains(Settings.DURING)) {
      StatedBounds.refuseOtherHours(rest, choices.ignored());
    }
    leave(rest, List.of("type", "crs", "bbox", METADATA, "properties"), wanted, anyMeasured);
    leave(rest.path("properties"), List.of(), wanted, anyMeasured);
  }

  private boolean isBound(JsonNode metadata, String key) {
    return !choices.always()
        && !choices.ignored().contains(key)
        && StatedBounds.isStated(metadata.path(key));
  }

  private static long timeOf(JsonNode metadata, String key) {
    try {
      return Times.parseRecent(metadata.path(key).asString(""));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%1$s: %2$s, or add 'ignore: [%1$s]' to the rule".formatted(key, e.getMessage()), e);
    }
  }

  /** An edition's end need not be its zones' end, so neither Clear nor a Violation is safe. */
  private static IllegalArgumentException outOfDate(JsonNode metadata, String key, String side) {
    return new IllegalArgumentException(
        ("its '%1$s' is %2$s, and the mission has time %3$s that. Use the edition for the mission's"
                + " time, or add 'ignore: [%1$s]' to the rule if its zones hold then too")
            .formatted(key, metadata.path(key).asString(), side));
  }

  private void leave(
      JsonNode object, Collection<String> used, List<String> wanted, boolean measured) {
    List<String> absent =
        wanted.stream().filter(key -> !used.contains(key) || !object.has(key)).toList();
    for (String key :
        new Leftovers(object.propertyNames()).but(used).but(choices.ignored()).names()) {
      leftOut.add(key);
      if (!StatedBounds.isStated(object.get(key))) {
        continue;
      }
      String value = object.get(key).asString("");
      String meant = Leftovers.meant(key, absent);
      // The height of a building or a mast is no slip for "heights".
      if (meant != null && !(key.matches("(?i)height(?!s).*") && !value.isEmpty())) {
        throw question(key, "Is it meant for a feature's '" + meant + "'? If so, correct it");
      } else if (measured && Leftovers.holdsUnits(key) && Leftovers.namesOtherUnit(value)) {
        throw question(key, "Are heights or radii in " + value + "? If so, state that with each");
      } else if (!choices.always() && mayEnd(Spelling.plain(key), Spelling.plain(value))) {
        throw question(key, "Does '" + value + "' put a place out of force? If so, remove that");
      }
    }
  }

  private static boolean mayEnd(String key, String value) {
    return (SAYS_IN_FORCE.matcher(key).matches() && !YES.matcher(value).matches())
        || (SAYS_ENDED.matcher(key).matches() && !NO.matcher(value).matches())
        || (key.matches(".*(state|status)") && SAYS_ENDED.matcher(value).matches());
  }

  private static IllegalArgumentException question(String key, String text) {
    return new IllegalArgumentException(
        "'%1$s' would be left out. %2$s. Add 'ignore: [%1$s]' to the rule if not"
            .formatted(key, text));
  }
}
