package jigsaw.files;

import java.util.List;
import java.util.stream.Stream;

/**
 * The keys and places that a type of rule takes in the mission file.
 *
 * @param limitKey the key, and the property of a feature, that gives a place's limit, or empty
 */
record RuleShape(
    String type,
    boolean hasWithin,
    boolean hasKinds,
    String limitKey,
    long minLimit,
    boolean allowsPoints) {
  static final List<RuleShape> ALL =
      List.of(
          new RuleShape("collection", true, true, "", 0, true),
          new RuleShape("budget", true, false, "under", 1, false),
          new RuleShape("occupancy", false, false, "at_most", 0, false));

  /** Areas are read as the places of a rule with no settings. */
  static final RuleShape AREAS = new RuleShape("area", false, false, "", 0, false);

  static RuleShape named(String type) {
    for (RuleShape shape : ALL) {
      if (shape.type.equalsIgnoreCase(type)) {
        return shape;
      }
    }
    throw new IllegalArgumentException(
        Spelling.unknown("rule type", type, ALL.stream().map(RuleShape::type).toList()));
  }

  boolean hasLimit() {
    return !limitKey.isEmpty();
  }

  List<String> keys() {
    return Stream.of(
            "name",
            "type",
            "places",
            "scope",
            hasWithin ? "within" : "",
            hasKinds ? "kinds" : "",
            limitKey)
        .filter(key -> !key.isEmpty())
        .toList();
  }
}
