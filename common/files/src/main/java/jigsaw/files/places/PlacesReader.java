package jigsaw.files.places;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import jigsaw.files.text.Degrees;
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

  /** Places this far from the fleet, which would lie beside it if swapped, are taken as swapped. */
  private static final double FAR_E7 = 5.0 * Degrees.SCALE;

  private static final double BESIDE_E7 = 0.5 * Degrees.SCALE;

  private final FileProblems findings;
  private final Map<Path, Envelope> extents = new LinkedHashMap<>();

  public PlacesReader(FileProblems findings) {
    this.findings = findings;
  }

  public List<PlaceSpec> read(Path file, RuleSyntax rule, long ruleLimit) {
    List<FeatureFile.Feature> features;
    try {
      features = FeatureFile.read(file, remark -> findings.note(file, 1, remark));
    } catch (InputException e) {
      findings.errors(e);
      return List.of();
    }
    if (features.stream().map(FeatureFile.Feature::json).anyMatch(Geozones::isZone)) {
      findings.note(
          file,
          0,
          "heights and active hours are ignored, as are a restriction's conditions: each zone applies at all heights, always");
    }
    List<PlaceSpec> places = new ArrayList<>();
    Map<String, Integer> numberOfName = new HashMap<>();
    for (int i = 0; i < features.size(); i++) {
      FeatureFile.Feature feature = features.get(i);
      String label = "feature " + (i + 1);
      try {
        String name = name(feature.json());
        label += " ('" + name + "')";
        Integer earlier = numberOfName.putIfAbsent(Unicode.composed(name), i + 1);
        if (earlier != null) {
          throw new IllegalArgumentException(
              "a duplicate name: feature " + earlier + " has it too");
        }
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
        Geometry shape =
            new ShapeReader(remark -> findings.note(file, feature.line(), subject + remark))
                .read(feature.json());
        if (shape.getDimension() == 0 && !rule.allowsPoints()) {
          throw new IllegalArgumentException(
              "it is a point, and only a collection rule's sites may be points");
        }
        places.add(new PlaceSpec(name, shape, limit));
        extents
            .computeIfAbsent(file, any -> new Envelope())
            .expandToInclude(shape.getEnvelopeInternal());
      } catch (IllegalArgumentException e) {
        findings.error(file, feature.line(), label + ": " + e.getMessage());
      }
    }
    if (places.isEmpty() && !findings.anyErrorIn(file)) {
      findings.error(file, 1, "every zone has NO_RESTRICTION, so there is nothing to judge");
    }
    return List.copyOf(places);
  }

  /** Where both numbers are below 90, only the roster can show that a file has them swapped. */
  public void refuseSwapped(List<AgentSpec> agents) {
    Envelope fleet = new Envelope();
    for (AgentSpec agent : agents) {
      if (agent.start() != null) {
        fleet.expandToInclude(agent.start().lonE7(), agent.start().latE7());
      }
    }
    extents.forEach(
        (file, extent) -> {
          Envelope swapped =
              new Envelope(extent.getMinY(), extent.getMaxY(), extent.getMinX(), extent.getMaxX());
          if (!fleet.isNull()
              && extent.distance(fleet) > FAR_E7
              && swapped.distance(fleet) < BESIDE_E7) {
            findings.error(
                file,
                1,
                "its places are far from every agent of the roster, and beside them if latitude and"
                    + " longitude are swapped; GeoJSON's order is [longitude, latitude]");
          }
        });
  }

  private static String name(JsonNode feature) {
    JsonNode properties = feature.path("properties");
    List<JsonNode> names =
        new ArrayList<>(
            List.of(feature.path("id"), properties.path("id"), properties.path("name")));
    names.add(Geozones.isZone(feature) ? 0 : names.size(), properties.path("identifier"));
    // What ArcGIS, which many authorities publish from, calls a feature's number.
    names.add(properties.path("OBJECTID"));
    for (JsonNode name : names) {
      if (name.isNumber()) {
        return name.canConvertToExactIntegral()
            ? name.bigIntegerValue().toString()
            : name.toString();
      }
      if (name.isString() && !name.asString().isBlank()) {
        return Values.name(name.asString());
      }
    }
    throw new IllegalArgumentException(
        "it has no name; give it an 'id', or the property 'id' or 'name'");
  }

  private static long limit(JsonNode feature, RuleSyntax rule, long ruleLimit) {
    if (!rule.hasLimit()) {
      return 0;
    }
    String key = rule.limitKey();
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
      return ruleLimit;
    }
    try {
      return Values.integer(own.isString() ? own.asString() : own.toString(), rule.minLimit());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
    }
  }
}
