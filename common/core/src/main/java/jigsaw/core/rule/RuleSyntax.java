package jigsaw.core.rule;

import java.util.List;
import java.util.stream.Stream;

/**
 * The keys and places that a type of rule takes in the mission file.
 *
 * @param type the value of the key {@code type}
 * @param limitKey the key, and the property of a feature, that gives a place's limit, or empty
 */
public record RuleSyntax(
    String type,
    boolean hasWithin,
    boolean hasKinds,
    String limitKey,
    long minLimit,
    boolean allowsPoints) {
  public boolean hasLimit() {
    return !limitKey.isEmpty();
  }

  public List<String> keys() {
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
