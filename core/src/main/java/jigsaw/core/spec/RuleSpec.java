package jigsaw.core.spec;

import java.util.List;

/**
 * A rule as the mission states it.
 *
 * @param type collection, budget or occupancy
 * @param withinMs the lookback, or 0 for a type without one
 * @param kinds a collection rule's kinds, and otherwise empty
 */
public record RuleSpec(
    String name,
    String type,
    Scope scope,
    List<PlaceSpec> places,
    long withinMs,
    List<String> kinds) {
  /** Which unsealed agents block a place. */
  public enum Scope {
    REACH,
    FLEET
  }

  public RuleSpec withPlaces(List<PlaceSpec> newPlaces) {
    return new RuleSpec(name, type, scope, newPlaces, withinMs, kinds);
  }
}
