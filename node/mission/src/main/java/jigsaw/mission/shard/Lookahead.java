package jigsaw.mission.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.core.decide.Forecast;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.rule.PlaceState;

/**
 * Weighs facts as they reach the leader, before they are committed. They are durable at their squad
 * already, so a hint or an event request may rest on them, though no verdict may. This is the one
 * place where the mission tier decides what is urgent: most facts are not, and share a later
 * commit.
 */
final class Lookahead {
  /** A place with more uncommitted facts is committed: each look would go through them all. */
  private static final int MOST_WEIGHED = 256;

  private final ShardState state;

  /** By {@link HotPlaces#key}, the facts that the leader has taken and not yet committed. */
  private final Map<Long, List<Fact>> uncommitted = new HashMap<>();

  private final Set<Long> unweighed = new LinkedHashSet<>();
  private final Set<Long> broken = new HashSet<>();
  private boolean pressed;

  Lookahead(ShardState state) {
    this.state = state;
  }

  /** Takes a report without what committed state has already. */
  void add(Report news) {
    pressed |= !news.breaches().isEmpty();
    for (Fact fact : news.facts()) {
      if (!(fact instanceof Near)) {
        Long place = placeOf(fact);
        uncommitted.computeIfAbsent(place, _ -> new ArrayList<>(4)).add(fact);
        unweighed.add(place);
      }
    }
  }

  /**
   * Gives the places that have become hot and the totals that need their events named, and returns
   * whether a commit now would show a Violation.
   */
  boolean weigh(long nowMs, LongConsumer hot, Consumer<EventRequest> requestEvents) {
    boolean urgent = pressed;
    pressed = false;
    for (Long place : unweighed) {
      List<Fact> facts = uncommitted.get(place);
      if (facts == null || facts.size() > MOST_WEIGHED) {
        urgent |= facts != null;
        continue;
      }
      Forecast forecast = state.decider().hints().forecast(facts, nowMs);
      if (forecast.hot()) {
        hot.accept(place);
      }
      for (PlaceState.Finding finding : forecast.findings()) {
        switch (finding) {
          case PlaceState.Proved _ -> urgent |= broken.add(place);
          case PlaceState.Counted(EventRequest eventRequest) -> requestEvents.accept(eventRequest);
        }
      }
    }
    unweighed.clear();
    return urgent;
  }

  boolean hasUncommitted(long place) {
    return uncommitted.containsKey(place);
  }

  /** Takes the reports in the order in which they were added. */
  void committed(Report news) {
    for (Fact fact : news.facts()) {
      if (!(fact instanceof Near)) {
        Long place = placeOf(fact);
        List<Fact> facts = Objects.requireNonNull(uncommitted.get(place));
        facts.removeFirst();
        broken.remove(place);
        if (facts.isEmpty()) {
          uncommitted.remove(place);
        }
      }
    }
  }

  private static long placeOf(Fact fact) {
    return HotPlaces.key(fact.rule(), fact.place());
  }
}
