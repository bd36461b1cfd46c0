package jigsaw.files.places;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Settings;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Topic;
import jigsaw.files.text.TopicWatch;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gathers the members and properties that one file's places do not use, and keeps the rule of
 * {@link Topic} for them. GeoJSON allows any, so it throws IllegalArgumentException only for one
 * that could change a verdict.
 */
final class ForeignMembers {
  /** What notes and {@code ignore} call the third number of a position. */
  private static final String THIRD_COORDINATE = "z";

  private static final int MAX_SHOWN = 60;
  private static final String METADATA = "metadata";
  private static final String VALID_FROM = "validFrom";
  private static final String VALID_TO = "validTo";
  private static final List<String> OF_A_GEOMETRY =
      List.of("type", "coordinates", "geometries", "extent", FeatureTerms.LAYER, "crs", "bbox");

  private static final Pattern SAYS_LIMIT =
      Pattern.compile(
          "(agent|drone|robot|vehicle)?(limit|capacity|quota)|max(imum)?(num|numberof)?(agents|drones|robots|vehicles|uas|uavs|count|occupancy)?");
  private static final Pattern SAYS_MARGIN =
      Pattern.compile("(buffer|standoff|setback|margin)(dist(ance)?|width)?");

  private final RuleSyntax rule;
  private final PlaceChoices choices;
  private final Set<String> leftOut = new TreeSet<>();

  /** By key and topics. Most features of a file have the same. */
  private final Map<Map.Entry<String, List<Topic>>, TopicWatch> watches = new HashMap<>();

  private boolean anyMeasured;
  private boolean anyLayered;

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
   * @param place what was made of the feature
   */
  void ofFeature(JsonNode feature, Set<String> used, List<String> wanted, PlaceSpec place) {
    JsonNode properties = feature.path("properties");
    JsonNode geometry = feature.path("geometry");
    boolean layered = !place.terms().layers().isEmpty();
    boolean measured =
        layered
            || used.stream().map(Spelling::plain).anyMatch("radius"::equals)
            || geometry.findValue("extent") != null;
    anyMeasured |= measured;
    anyLayered |= layered;
    boolean restatesHeights = StatedBounds.isStated(properties.path(Settings.HEIGHTS));
    List<Topic> topics =
        topics(
            restatesHeights,
            StatedBounds.isStated(properties.path(Settings.DURING)),
            measured,
            layered);
    if (!choices.atAllHeights()
        && !restatesHeights
        && geometry.findValue(FeatureTerms.LAYER) == null
        && !geometry.path("type").asString("").equalsIgnoreCase("point")) {
      topics.add(Topic.SOME_HEIGHT);
    }
    if (topics.contains(Topic.HOURS) && place.terms().hours() == null) {
      topics.addFirst(Topic.SOME_HOURS);
    }
    FeatureTerms.overridden(feature).forEach(leftOut::add);
    leave(
        feature,
        List.of("type", "id", "geometry", "properties", "crs", "bbox"),
        List.of("properties"),
        topics);
    leave(properties, used, wanted, topics);
    ofGeometry(geometry, topics);
    refuseOwnTerms(properties, used);
  }

  /** The topics that matter to a place, or to a whole file, and that no key of the rule settles. */
  private List<Topic> topics(
      boolean restatesHeights, boolean restatesHours, boolean measured, boolean layered) {
    List<Topic> topics = new ArrayList<>(List.of(Topic.DATUM, Topic.ANGLE_UNIT, Topic.RADIANS));
    if (!choices.axesAsWritten()) {
      topics.add(Topic.AXIS_ORDER);
    }
    if (!choices.atAllHeights() && !restatesHeights) {
      topics.addAll(List.of(Topic.FLOOR, Topic.CEILING));
    }
    if (!choices.always() && !restatesHours) {
      topics.add(Topic.HOURS);
    }
    if (!choices.always()) {
      topics.add(Topic.OUT_OF_FORCE);
    }
    if (measured) {
      topics.add(Topic.UNIT);
    }
    if (layered) {
      topics.add(Topic.OTHER_ZERO);
    }
    return topics;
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

  private void ofGeometry(JsonNode geometry, List<Topic> topics) {
    leave(geometry, OF_A_GEOMETRY, List.of("extent", FeatureTerms.LAYER), topics);
    if (!choices.ignored().contains(THIRD_COORDINATE)) {
      ofCoordinates(geometry.path("coordinates"), topics);
    }
    geometry.path("geometries").forEach(part -> ofGeometry(part, topics));
  }

  /**
   * A third number is mostly 0, or the height of the ground. A ring that is level at another height
   * may be the floor or the lid of a volume.
   */
  private void ofCoordinates(JsonNode coordinates, List<Topic> topics) {
    if (coordinates.path(0).isNumber()) {
      if (coordinates.has(2)) {
        leftOut.add(THIRD_COORDINATE + " (the third coordinate)");
      }
      return;
    }
    JsonNode height = coordinates.path(0).path(2);
    if (topics.contains(Topic.SOME_HEIGHT)
        && height.isNumber()
        && height.asDouble() != 0
        && coordinates
            .valueStream()
            .allMatch(corner -> corner.path(2).asDouble(0) == height.asDouble())) {
      throw question(THIRD_COORDINATE, "It is the third coordinate, " + height, Topic.SOME_HEIGHT);
    }
    coordinates.forEach(part -> ofCoordinates(part, topics));
  }

  /** Takes what stands beside the features, after them, for a mission of those times. */
  void ofCollection(ObjectNode rest, List<String> wanted, long startsMs, long endsMs) {
    List<Topic> topics =
        topics(
            choices.ruleKeys().contains(Settings.HEIGHTS),
            choices.ruleKeys().contains(Settings.DURING),
            anyMeasured,
            anyLayered);
    if (rest.path(METADATA) instanceof ObjectNode metadata) {
      if (isBound(metadata, VALID_FROM) && timeOf(metadata, VALID_FROM) > startsMs) {
        throw outOfDate(metadata, VALID_FROM, "before");
      }
      if (isBound(metadata, VALID_TO) && timeOf(metadata, VALID_TO) < endsMs) {
        throw outOfDate(metadata, VALID_TO, "after");
      }
      leave(metadata, List.of(VALID_FROM, VALID_TO), List.of(VALID_FROM, VALID_TO), topics);
    }
    leave(rest, List.of("type", "crs", "bbox", METADATA, "properties"), wanted, topics);
    leave(rest.path("properties"), List.of(), wanted, topics);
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
      JsonNode object, Collection<String> used, List<String> wanted, List<Topic> topics) {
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
      }
      askAbout(key, object.get(key), used, topics);
    }
  }

  /** Holds a member, and all that is nested in it, against the topics. */
  private void askAbout(String key, JsonNode value, Collection<String> used, List<Topic> topics) {
    if (!StatedBounds.isStated(value)) {
      return;
    }
    TopicWatch watch =
        watches.computeIfAbsent(Map.entry(key, topics), _ -> new TopicWatch(key, topics));
    String text = value.isContainer() && watch.isNamed() ? value.toString() : value.asString("");
    List<Topic> raised = watch.raisedBy(text);
    if (!raised.isEmpty()) {
      String shown = text.length() <= MAX_SHOWN ? text : text.substring(0, MAX_SHOWN) + "...";
      throw question(key, "It says '" + shown + "'", raised.getFirst());
    }
    if (value.isArray()) {
      value.forEach(item -> askAbout(key, item, used, topics));
    }
    for (Map.Entry<String, JsonNode> inner : value.properties()) {
      // A point's radius and its unit are read at any depth.
      boolean isRead = used.contains(inner.getKey()) && StatedRadius.mayRead(inner.getKey());
      if (!isRead && !choices.ignored().contains(inner.getKey())) {
        askAbout(inner.getKey(), inner.getValue(), used, topics);
      }
    }
  }

  private static IllegalArgumentException question(String key, String finding, Topic topic) {
    String ifSo =
        switch (topic) {
          case FLOOR, CEILING, SOME_HEIGHT, OTHER_ZERO ->
              "restate that as a 'heights' property, or add 'heights: ignore' to the rule if an agent at any height is to count";
          case HOURS, SOME_HOURS ->
              "restate that as a 'during' property, or add 'during: always' to the rule if an agent at any time is to count";
          case OUT_OF_FORCE -> "remove the place";
          case UNIT -> "state that with each";
          default ->
              "convert the file to [longitude, latitude] in degrees of WGS 84, as with ogr2ogr -t_srs EPSG:4326";
        };
    return question(key, "%s: %s If so, %s".formatted(finding, topic.question(), ifSo));
  }

  private static IllegalArgumentException question(String key, String text) {
    return new IllegalArgumentException(
        "'%1$s' would be left out. %2$s. Add 'ignore: [%1$s]' to the rule if not"
            .formatted(key, text));
  }
}
