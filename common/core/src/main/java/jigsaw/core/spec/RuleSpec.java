package jigsaw.core.spec;

import java.util.List;

/**
 * A rule as the mission states it.
 *
 * @param type the name of a rule type, such as {@code budget}
 * @param withinMs the lookback, or 0 for a type without one
 * @param kinds empty for a type without kinds
 * @param defaultLimit the limit of a place that states none of its own, or {@link #NO_LIMIT}
 */
public record RuleSpec(
    String name,
    String type,
    Scope scope,
    List<PlaceSpec> places,
    long withinMs,
    List<String> kinds,
    long defaultLimit) {
  public static final long NO_LIMIT = -1;

  /** A rule whose default limit is the one that all its places have, if there is one. */
  public RuleSpec(
      String name,
      String type,
      Scope scope,
      List<PlaceSpec> places,
      long withinMs,
      List<String> kinds) {
    this(name, type, scope, places, withinMs, kinds, sharedLimit(places));
  }

  /** Which unsealed agents block a place. */
  public enum Scope {
    REACH,
    FLEET
  }

  public RuleSpec withPlaces(List<PlaceSpec> newPlaces) {
    return new RuleSpec(name, type, scope, newPlaces, withinMs, kinds, defaultLimit);
  }

  public RuleSpec withDefaultLimit(long newLimit) {
    return new RuleSpec(name, type, scope, places, withinMs, kinds, newLimit);
  }

  public static long sharedLimit(List<PlaceSpec> places) {
    boolean shared =
        !places.isEmpty()
            && places.stream().allMatch(place -> place.limit() == places.getFirst().limit());
    return shared ? places.getFirst().limit() : NO_LIMIT;
  }
}
