package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.core.report.Breach;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.rule.PlaceState;
import jigsaw.decide.settle.Forecast;
import jigsaw.decide.urgency.Hints;
import jigsaw.shard.state.Entry;

/**
 * Weighs facts as they reach the leader, before they are committed. They are durable at their squad
 * already, so a hint or an event request may rest on them, though no verdict may. This is the one
 * place where the mission tier decides what is urgent: most facts are not, and wait for their turn.
 */
final class Lookahead {
  /** A place with more uncommitted facts is not weighed: each look would go through them all. */
  private static final int MOST_WEIGHED = 256;

  /** An urgent entry stays small. The rest comes with its reports. */
  private static final int MOST_URGENT = 256;

  /** One place's facts that the leader has taken, and whose reports are not yet committed. */
  private static final class Pending {
    final long key;
    final Deque<Fact> facts = new ArrayDeque<>(2);
    boolean unweighed;

    /** From when its facts are picked for an urgent entry until that is committed. */
    boolean sentAhead;

    Pending(long key) {
      this.key = key;
    }
  }

  private final LeaderState state;
  private final List<Pending[]> byRule = new ArrayList<>();
  private final List<Pending> unweighed = new ArrayList<>();
  private final List<Fact> urgentFacts = new ArrayList<>();
  private final List<Breach> urgentBreaches = new ArrayList<>();
  private boolean overflowed;

  Lookahead(LeaderState state) {
    this.state = state;
  }

  /** Takes a report without what committed state has already. */
  void add(Report news) {
    if (!news.breaches().isEmpty()) {
      List<Breach> urgent =
          news.breaches().stream().filter(state.latestDecider().view()::isUrgent).toList();
      if (hasRoomFor(urgent.size())) {
        urgentBreaches.addAll(urgent);
      }
    }
    for (Fact fact : news.facts()) {
      if (!(fact instanceof Near)) {
        Pending place = pendingAt(fact.rule(), fact.place());
        place.facts.add(fact);
        if (!place.unweighed) {
          place.unweighed = true;
          unweighed.add(place);
        }
      }
    }
  }

  /** Gives the places that have become hot, and the totals that need their events named. */
  void weigh(long nowMs, LongConsumer hot, Consumer<EventRequest> requestEvents) {
    Hints hints = state.latestDecider().hints();
    for (Pending place : unweighed) {
      place.unweighed = false;
      overflowed |= place.facts.size() > MOST_WEIGHED;
      if (place.facts.isEmpty() || place.facts.size() > MOST_WEIGHED) {
        continue;
      }
      Forecast forecast = hints.forecast(List.copyOf(place.facts), nowMs);
      if (forecast.hot()) {
        hot.accept(place.key);
      }
      for (PlaceState.Finding finding : forecast.findings()) {
        switch (finding) {
          case PlaceState.Proved _ -> sendAhead(place);
          case PlaceState.Counted(EventRequest eventRequest) -> requestEvents.accept(eventRequest);
        }
      }
    }
    unweighed.clear();
  }

  boolean hasUrgent() {
    return !urgentFacts.isEmpty() || !urgentBreaches.isEmpty();
  }

  /** What would show a Violation now, with the totals that these responses prove. */
  Report takeUrgent(List<EventResponse> proofs) {
    proofs.forEach(proof -> sendAhead(pendingAt(proof.rule(), proof.place())));
    Report urgent =
        new Report(List.copyOf(urgentFacts), List.of(), List.copyOf(urgentBreaches), List.of());
    urgentFacts.clear();
    urgentBreaches.clear();
    return urgent;
  }

  /** Whether, since the last call, something that may be urgent has been left to its report. */
  boolean takeOverflowed() {
    boolean taken = overflowed;
    overflowed = false;
    return taken;
  }

  boolean hasUncommitted(long place) {
    return !pendingAt(HotPlaces.ruleOf(place), HotPlaces.placeOf(place)).facts.isEmpty();
  }

  /** Takes the entries in their order. */
  void committed(Entry entry) {
    entry.urgent().facts().forEach(fact -> pendingAt(fact.rule(), fact.place()).sentAhead = false);
    entry.reports().forEach(news -> drop(news.report()));
    entry.imports().forEach(part -> drop(part.report()));
  }

  private void drop(Report committed) {
    for (Fact fact : committed.facts()) {
      if (!(fact instanceof Near)) {
        pendingAt(fact.rule(), fact.place()).facts.remove(fact);
      }
    }
  }

  private void sendAhead(Pending place) {
    if (!place.sentAhead && !place.facts.isEmpty() && hasRoomFor(place.facts.size())) {
      place.sentAhead = true;
      urgentFacts.addAll(place.facts);
    }
  }

  private boolean hasRoomFor(int items) {
    boolean room = urgentFacts.size() + urgentBreaches.size() + items <= MOST_URGENT;
    overflowed |= !room;
    return room;
  }

  private Pending pendingAt(int rule, int place) {
    while (byRule.size() <= rule) {
      byRule.add(new Pending[0]);
    }
    Pending[] places = byRule.get(rule);
    if (place >= places.length) {
      places = Arrays.copyOf(places, Math.max(place + 1, 2 * places.length));
      byRule.set(rule, places);
    }
    if (places[place] == null) {
      places[place] = new Pending(HotPlaces.key(rule, place));
    }
    return places[place];
  }
}
