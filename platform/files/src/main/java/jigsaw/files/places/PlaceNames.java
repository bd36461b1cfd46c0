package jigsaw.files.places;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Names the features of one file, so that no name can mean two of them. */
final class PlaceNames {
  /**
   * @param property where it stands among the feature's properties, or empty for its own id
   */
  record Name(String text, String property) {}

  private final PlaceChoices.NamedBy namedBy;
  private final Map<String, Integer> numberOfName = new HashMap<>();

  /** The names that features bear in their properties, where their own id came first. */
  private final Map<String, Integer> numberOfOtherName = new HashMap<>();

  PlaceNames(PlaceChoices.NamedBy namedBy) {
    this.namedBy = namedBy;
  }

  /** Throws IllegalArgumentException if it has none. */
  Name of(JsonNode feature) {
    Name name = first(feature, namedBy != PlaceChoices.NamedBy.PROPERTY);
    if (name == null) {
      throw new IllegalArgumentException(
          "it has no name; give it an 'id', or the property 'id' or 'name'");
    }
    return new Name(Values.name(name.text), name.property);
  }

  /** Throws IllegalArgumentException if another feature answers to one of this one's names. */
  void claim(Name name, JsonNode feature, int number) {
    Integer earlier = numberOfName.putIfAbsent(Unicode.composed(name.text), number);
    if (earlier != null) {
      // Some states publish one zone as several features.
      boolean hasOwnId = !name.property.isEmpty() && feature.hasNonNull("id");
      throw new IllegalArgumentException(
          "a duplicate name: feature %d has it too%s"
              .formatted(
                  earlier,
                  hasOwnId
                      ? ". Add 'named_by: id' to the rule to make each feature a place, named by its own id"
                      : ""));
    }
    if (namedBy == PlaceChoices.NamedBy.ASK) {
      askIfShared(name.text, number, numberOfOtherName.get(Unicode.composed(name.text)));
      Name other = first(feature, false);
      if (other != null) {
        askIfShared(other.text, numberOfName.get(Unicode.composed(other.text)), number);
        numberOfOtherName.put(Unicode.composed(other.text), number);
      }
    }
  }

  private static void askIfShared(
      String name, @Nullable Integer byId, @Nullable Integer byProperty) {
    if (byId != null && byProperty != null && !byId.equals(byProperty)) {
      throw new IllegalArgumentException(
          ("'%s' is the id of feature %d, and names feature %d by its properties. Which do agents"
                  + " use? Add 'named_by: id' or 'named_by: property' to the rule")
              .formatted(name, byId, byProperty));
    }
  }

  private @Nullable Name first(JsonNode feature, boolean ownId) {
    List<String> sources =
        new ArrayList<>(ownId ? List.of("", "id", "name") : List.of("id", "name"));
    int ofZone = namedBy == PlaceChoices.NamedBy.ID ? 1 : 0;
    sources.add(Geozones.isZone(feature) ? ofZone : sources.size(), "identifier");
    // What ArcGIS, which many authorities publish from, calls a feature's number.
    sources.add("OBJECTID");
    for (String source : sources) {
      JsonNode name =
          source.isEmpty() ? feature.path("id") : feature.path("properties").path(source);
      if (name.isNumber()) {
        return new Name(
            name.canConvertToExactIntegral() ? name.bigIntegerValue().toString() : name.toString(),
            source);
      }
      if (name.isString() && !name.asString().isBlank()) {
        return new Name(name.asString(), source);
      }
    }
    return null;
  }
}
