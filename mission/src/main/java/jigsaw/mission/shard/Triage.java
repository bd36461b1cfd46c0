package jigsaw.mission.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;

/**
 * Says which reports need a log entry of their own, at the cost of three syncs. Most urgent facts
 * do not: the agent could not know that the place is far from its limit, or another replica was
 * first. They wait for the next batch.
 */
final class Triage {
  /**
   * A place with more uncommitted facts is taken as pressed: each look would go through them all.
   */
  private static final int MOST_WEIGHED = 256;

  private final ShardState state;

  /** By {@link HotPlaces#key}, the facts that the leader has taken and not yet committed. */
  private final Map<Long, Deque<Fact>> uncommitted = new HashMap<>();

  Triage(ShardState state) {
    this.state = state;
  }

  /** Notes a report, and returns whether it should be committed at once. */
  boolean admit(Report report, boolean urgent, LongSupplier nowMs) {
    Report news = urgent ? state.decider().withoutKnown(report) : report;
    Set<Long> places = new HashSet<>();
    if (urgent) {
      for (Fact fact : news.facts()) {
        Deque<Fact> taken = uncommitted.get(placeOf(fact));
        if (taken == null || taken.size() > MOST_WEIGHED || !taken.contains(fact)) {
          places.add(placeOf(fact));
        }
      }
    }
    for (Fact fact : report.facts()) {
      uncommitted.computeIfAbsent(placeOf(fact), _ -> new ArrayDeque<>(4)).add(fact);
    }
    if (!urgent) {
      return false;
    }
    if (report.facts().isEmpty() && report.breaches().isEmpty()) {
      return !report.isEmpty();
    }
    return !news.breaches().isEmpty()
        || places.stream()
            .map(uncommitted::get)
            .anyMatch(
                facts ->
                    facts.size() > MOST_WEIGHED
                        || state.decider().isPressedBy(List.copyOf(facts), nowMs.getAsLong()));
  }

  /** Takes the reports in the order in which they were admitted. */
  void committed(Report report) {
    for (Fact fact : report.facts()) {
      uncommitted.computeIfPresent(
          placeOf(fact),
          (_, facts) -> {
            facts.removeFirst();
            return facts.isEmpty() ? null : facts;
          });
    }
  }

  private static long placeOf(Fact fact) {
    return HotPlaces.key(fact.rule(), fact.place());
  }
}
