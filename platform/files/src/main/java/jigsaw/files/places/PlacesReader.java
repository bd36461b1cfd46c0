package jigsaw.files.places;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.Setting;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import tools.jackson.databind.JsonNode;

/** Reads a mission's sites, zones, cells and areas. Every feature is used, or else named. */
public final class PlacesReader {
  public static final long NO_LIMIT = RuleSpec.NO_LIMIT;

  /** The property that gives a place its home. */
  public static final String REGION = "region";

  /** A place whose axes are still to be compared with the roster. */
  private record Unplaced(Path file, long line, String label, Envelope extent) {}

  private final FileProblems findings;
  private final long startsMs;
  private final long endsMs;
  private final List<Unplaced> unplaced = new ArrayList<>();

  /** For a mission of those times. */
  public PlacesReader(FileProblems findings, long startsMs, long endsMs) {
    this.startsMs = startsMs;
    this.endsMs = endsMs;
    this.findings = findings;
  }

  public List<PlaceSpec> read(Path file, RuleSyntax rule, long ruleLimit, PlaceChoices choices) {
    FeatureFile whole;
    try {
      whole = FeatureFile.read(file, remark -> findings.note(file, 1, remark));
    } catch (InputException e) {
      findings.errors(e);
      return List.of();
    }
    List<PlaceSpec> places = new ArrayList<>();
    PlaceNames names = new PlaceNames(choices.namedBy());
    List<FeatureFile.Feature> features = whole.features();
    ForeignMembers foreign = new ForeignMembers(rule, choices);
    List<String> wanted = new ArrayList<>(FeatureTerms.keys(choices));
    if (rule.hasLimit()) {
      wanted.add(rule.limitKey());
    }
    rule.distances().forEach(distance -> wanted.add(distance.key()));
    Set<String> asked = new HashSet<>();
    for (int i = 0; i < features.size(); i++) {
      FeatureFile.Feature feature = features.get(i);
      String label = "feature " + (i + 1);
      try {
        PlaceNames.Name name = names.of(feature.json());
        label += " ('" + name.text() + "')";
        names.claim(name, feature.json(), i + 1);
        String subject = label + ": ";
        JsonNode properties = feature.json().path("properties");
        long limit = limit(feature.json(), rule, ruleLimit);
        if (rule.hasLimit() && Geozones.restrictsNothing(feature.json())) {
          // Only a ban that comes from the rule contradicts the zone. Any other limit is the user's
          // own.
          boolean banned = limit == 0 && !properties.hasNonNull(rule.limitKey());
          findings.note(
              file,
              feature.line(),
              subject
                  + (banned
                      ? "it is left out, because its restriction is NO_RESTRICTION"
                      : "its restriction, NO_RESTRICTION, is ignored"));
          if (banned) {
            continue;
          }
        }

        ShapeReader shapes =
            new ShapeReader(
                choices, remark -> findings.note(file, feature.line(), subject + remark));
        Geometry shape = shapes.read(feature.json());
        if (shape.getDimension() == 0 && !rule.allowsPoints()) {
          throw new IllegalArgumentException(
              "it is a point, and the places of %s rules must have an area".formatted(rule.type()));
        }
        ShapeReader parts = new ShapeReader(choices, _ -> {});
        PlaceTerms terms =
            FeatureTerms.read(
                    feature.json(),
                    choices,
                    part -> Shapes.widened(parts.area(part), feature.datumErrorM()))
                .withSettings(distances(feature.json(), rule));
        // An export states only the layers' outlines, which must give the very same shape.
        shape =
            terms.layers().size() > 1
                ? Shapes.union(
                    terms.layers().stream()
                        .map(layer -> Objects.requireNonNull(layer.outline()))
                        .toList())
                : Shapes.widened(shape, feature.datumErrorM());
        String region = regionOf(feature.json(), choices);
        PlaceSpec place =
            new PlaceSpec(name.text(), shape, limit).withTerms(terms).inRegion(region);
        places.add(place);
        Set<String> used = new HashSet<>(wanted);
        used.addAll(shapes.used());
        used.add(name.property());
        if (!region.isEmpty()) {
          used.add(REGION);
        }
        foreign.ofFeature(feature.json(), used, wanted, place);
        if (!choices.axesAsWritten()) {
          unplaced.add(new Unplaced(file, feature.line(), label, shape.getEnvelopeInternal()));
        }
      } catch (IllegalArgumentException e) {
        // One key of the rule answers a question for the whole file.
        String cause = String.valueOf(e.getMessage());
        int key = cause.indexOf("Add '");
        if (key < 0 || asked.add(cause.substring(key))) {
          findings.error(file, feature.line(), label + ": " + cause);
        }
      }
    }
    try {
      foreign.ofCollection(whole.rest(), wanted, startsMs, endsMs);
    } catch (IllegalArgumentException e) {
      findings.error(file, 1, String.valueOf(e.getMessage()));
    }
    Set<String> leftOut = foreign.leftOut();
    if (!leftOut.isEmpty()) {
      findings.note(file, 0, "properties that are left out: " + String.join(", ", leftOut));
    }
    if (places.isEmpty() && !findings.anyErrorIn(file)) {
      findings.error(file, 1, "every zone has NO_RESTRICTION, so there is nothing to judge");
    }
    return List.copyOf(places);
  }

  /** Asks about the first place of each file that would make more sense with its axes swapped. */
  public void refuseSwapped(List<AgentSpec> agents) {
    SwappedAxes axes = new SwappedAxes(agents);
    Set<Path> asked = new HashSet<>();
    for (Unplaced place : unplaced) {
      if (axes.seemsSwapped(place.extent) && asked.add(place.file)) {
        findings.error(
            place.file,
            place.line,
            place.label
                + ": it is far from every agent of the roster, and beside one if latitude and"
                + " longitude are swapped; GeoJSON's order is [longitude, latitude]. Correct it, or add"
                + " 'axes: lon_lat' to the rule if it is right");
      }
    }
  }

  /** Empty if it has none. In ED-269 and ED-318, a zone's own is a number within its state. */
  private static String regionOf(JsonNode feature, PlaceChoices choices) {
    JsonNode value = feature.path("properties").path(REGION);
    String region = value.isString() || value.isNumber() ? value.asString().strip() : "";
    boolean isOfState = Geozones.isZone(feature) && (value.isNumber() || region.matches("\\d+"));
    return isOfState || choices.ignored().contains(REGION) ? "" : region;
  }

  private static long limit(JsonNode feature, RuleSyntax rule, long ruleLimit) {
    return rule.hasLimit()
        ? own(feature, rule.limitKey(), text -> Values.integer(text, rule.minLimit()))
            .orElse(ruleLimit)
        : 0;
  }

  private static Settings distances(JsonNode feature, RuleSyntax rule) {
    Map<String, SettingValue> values = new HashMap<>();
    for (Setting.Distance distance : rule.distances()) {
      own(feature, distance.key(), Values::positiveMetres)
          .ifPresent(metres -> values.put(distance.key(), new SettingValue.Metres(metres)));
    }
    return new Settings(values);
  }

  /** The feature's own value for one of its rule's keys, if it has one. */
  private static <T> Optional<T> own(JsonNode feature, String key, Function<String, T> parse) {
    JsonNode properties = feature.path("properties");
    JsonNode own = properties.path(key);
    if (feature.hasNonNull(key) && !feature.path(key).equals(own)) {
      throw new IllegalArgumentException("put its '" + key + "' among its 'properties'");
    }
    if (own.isMissingNode() || own.isNull()) {
      String typed =
          Spelling.misspelt(
              key, properties.propertyNames().stream().filter(name -> !name.equals(key)).toList());
      if (typed != null && (own.isMissingNode() || properties.hasNonNull(typed))) {
        throw new IllegalArgumentException(
            "it has the property '" + typed + "'; did you mean '" + key + "'?");
      }
      return Optional.empty();
    }
    try {
      return Optional.of(parse.apply(own.isString() ? own.asString() : own.toString()));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
    }
  }
}
