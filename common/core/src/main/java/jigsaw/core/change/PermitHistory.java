package jigsaw.core.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.spec.Unicode;

/**
 * The permits that a rule's places have had. A change replaces a place and folds its lookback
 * again, so the new place must permit for that past just what was permitted at the time.
 */
final class PermitHistory {
  private final Map<String, List<PlaceSpec>> versionsByName;
  private final long keptFromMs;
  private final long changeMs;

  /** For a rule as it is stated by a change that applies from that time. */
  PermitHistory(Mission current, RuleSpec stated, long changeMs) {
    this.changeMs = changeMs;
    keptFromMs = changeMs - stated.withinMs() - 4 * Tolerance.MAX_CLOCK_MS;
    versionsByName =
        current.rules().stream()
            .filter(rule -> Unicode.same(rule.name(), stated.name()))
            .flatMap(rule -> rule.places().stream())
            .collect(Collectors.groupingBy(place -> Unicode.composed(place.name())));
  }

  /** The place with its stated permits from the change on, and its real ones before. */
  PlaceSpec continued(PlaceSpec stated) {
    List<PlaceSpec> versions = versionsByName.get(Unicode.composed(stated.name()));
    if (versions == null) {
      return stated;
    }
    List<Permit> permits = new ArrayList<>(during(stated, changeMs, Mission.NO_END));
    long untilMs = changeMs;
    for (int i = versions.size() - 1; i >= 0; i--) {
      long fromMs = i == 0 ? 0 : Math.min(untilMs, versions.get(i).span().fromMs());
      permits.addAll(during(versions.get(i), fromMs, untilMs));
      untilMs = fromMs;
    }
    return stated.withPermits(
        stated.terms().withPermits(permits).permits().stream()
            .filter(permit -> permit.toMs() > keptFromMs)
            .toList());
  }

  static List<Permit> during(PlaceSpec place, long fromMs, long toMs) {
    return place.terms().permits().stream()
        .flatMap(one -> one.cutTo(fromMs, toMs).stream())
        .toList();
  }
}
