package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.spec.Mission;
import jigsaw.decide.settle.Forecast;
import jigsaw.host.Loop;
import jigsaw.shard.state.Entry;

/**
 * Weighs the live windows' facts as they reach the leader, before they are decided. They are
 * durable at their squad already, so a hint or an event request may rest on them, though no verdict
 * may. Those that would show a Violation get an entry at once, and the rest wait for their slice.
 */
final class Lookahead {
  /**
   * A place is weighed by its latest facts, so that no backlog makes a look dearer. The earlier
   * ones are nearest to their slice, and are judged then.
   */
  private static final int MOST_WEIGHED = 256;

  /** An urgent entry stays small. Another follows it at once with the rest. */
  private static final int MOST_URGENT = 256;

  /** So many places with routine facts are weighed between two looks at the sockets. */
  private static final int ROUTINE_PLACES = 128;

  /** For the simulation's count. Most looks end after a glance at each fact. */
  private static final int WEIGHED_PER_UNIT = 4;

  /** One place's latest facts. Decided ones are dropped when the place is next looked at. */
  private static final class Pending {
    final long key;
    Fact[] facts = new Fact[2];
    Arrival[] arrivals = new Arrival[2];
    int size;

    // Whether it is in each of the two lists of places to weigh.
    boolean hasUrgentNews;
    boolean hasRoutineNews;

    /** From when it is picked for an urgent entry until that is committed. */
    boolean sentAhead;

    Pending(long key) {
      this.key = key;
    }

    void add(Fact fact, Arrival arrival) {
      if (size == facts.length) {
        keepUndecidedFrom(0);
        if (size > MOST_WEIGHED * 3 / 4) {
          keepUndecidedFrom(size - MOST_WEIGHED / 2);
        } else if (size > facts.length / 2 && facts.length < MOST_WEIGHED) {
          facts = Arrays.copyOf(facts, 2 * facts.length);
          arrivals = Arrays.copyOf(arrivals, facts.length);
        }
      }
      facts[size] = fact;
      arrivals[size++] = arrival;
    }

    List<Fact> undecided() {
      keepUndecidedFrom(0);
      return Arrays.asList(Arrays.copyOf(facts, size));
    }

    private void keepUndecidedFrom(int first) {
      int kept = 0;
      for (int i = first; i < size; i++) {
        if (!arrivals[i].decided) {
          facts[kept] = facts[i];
          arrivals[kept++] = arrivals[i];
        }
      }
      size = kept;
    }
  }

  private final LeaderState state;
  private final Loop loop;
  private final BiConsumer<Long, Long> hot;
  private final Consumer<EventRequest> requestEvents;
  private final List<Pending[]> byRule = new ArrayList<>();
  private final List<Pending> withUrgentNews = new ArrayList<>();
  private final List<Pending> withRoutineNews = new ArrayList<>();
  private final Deque<List<Fact>> proving = new ArrayDeque<>();
  private final Deque<Breach> urgentBreaches = new ArrayDeque<>();

  /** It gives the hot places with their demands, and the totals that need their events named. */
  Lookahead(
      LeaderState state,
      Loop loop,
      BiConsumer<Long, Long> hot,
      Consumer<EventRequest> requestEvents) {
    this.hot = hot;
    this.requestEvents = requestEvents;
    this.loop = loop;
    this.state = state;
  }

  /** Takes a report without what the draft has already. */
  void add(Report news, Arrival arrival, long nowMs) {
    add(news, arrival, nowMs, false);
  }

  void addUrgent(Report news, Arrival arrival, long nowMs) {
    add(news, arrival, nowMs, true);
  }

  private void add(Report news, Arrival arrival, long nowMs, boolean urgent) {
    if (!news.breaches().isEmpty()) {
      news.breaches().stream()
          .filter(state.latestDecider().view()::isUrgent)
          .forEach(urgentBreaches::add);
    }
    Mission mission = state.config().rules().mission();
    long liveFromMs = mission.startOf(mission.firstLiveWindow(nowMs));
    for (Fact fact : news.facts()) {
      if (!(fact instanceof Near) && fact.throughMs() >= liveFromMs) {
        Pending place = pendingAt(fact.rule(), fact.place());
        place.add(fact, arrival);
        if (urgent && !place.hasUrgentNews) {
          place.hasUrgentNews = true;
          withUrgentNews.add(place);
        } else if (!urgent && !place.hasRoutineNews) {
          place.hasRoutineNews = true;
          withRoutineNews.add(place);
        }
      }
    }
  }

  void weighUrgent(long nowMs) {
    for (Pending place : withUrgentNews) {
      place.hasUrgentNews = false;
      weigh(place, nowMs);
    }
    withUrgentNews.clear();
  }

  /**
   * Weighs some of the places that have had routine facts. The latest go first, since in a backlog
   * a slice is about to take the others.
   */
  void weighSomeRoutine(long nowMs) {
    for (int left = ROUTINE_PLACES; left > 0 && hasUnweighed(); ) {
      Pending place = withRoutineNews.removeLast();
      place.hasRoutineNews = false;
      left -= weigh(place, nowMs) ? 1 : 0;
    }
  }

  boolean hasUnweighed() {
    return !withRoutineNews.isEmpty();
  }

  /** Returns false if all its facts have been decided meanwhile. */
  private boolean weigh(Pending place, long nowMs) {
    List<Fact> facts = place.undecided();
    if (facts.isEmpty()) {
      return false;
    }
    loop.worked(facts.size() / WEIGHED_PER_UNIT);
    Forecast forecast = state.latestDecider().hints().forecast(facts, nowMs);
    if (forecast.demand() != Demands.NO_DEMAND) {
      hot.accept(place.key, forecast.demand());
    }
    for (PlaceState.Finding finding : forecast.findings()) {
      switch (finding) {
        case PlaceState.Proved _ -> sendAhead(place, proving::add);
        case PlaceState.Undecided(EventRequest details) -> requestEvents.accept(details);
        case PlaceState.Counted(EventRequest eventRequest) -> requestEvents.accept(eventRequest);
      }
    }
    return true;
  }

  boolean hasUrgent() {
    return !proving.isEmpty() || !urgentBreaches.isEmpty();
  }

  /** What would show a Violation now, with the totals that these responses prove. */
  Report takeUrgent(List<EventResponse> proofs) {
    List<Fact> facts = new ArrayList<>();
    proofs.forEach(proof -> sendAhead(pendingAt(proof.rule(), proof.place()), facts::addAll));
    while (!proving.isEmpty() && facts.size() < MOST_URGENT) {
      facts.addAll(proving.remove());
    }
    List<Breach> breaches = new ArrayList<>();
    while (!urgentBreaches.isEmpty() && breaches.size() < MOST_URGENT) {
      breaches.add(urgentBreaches.remove());
    }
    return new Report(facts, List.of(), breaches, List.of());
  }

  boolean hasUndecided(long place) {
    return !pendingAt(HotPlaces.ruleOf(place), HotPlaces.placeOf(place)).undecided().isEmpty();
  }

  void committed(Entry urgent) {
    urgent.urgent().facts().forEach(fact -> pendingAt(fact.rule(), fact.place()).sentAhead = false);
  }

  private static void sendAhead(Pending place, Consumer<List<Fact>> entry) {
    List<Fact> facts = place.sentAhead ? List.of() : place.undecided();
    if (!facts.isEmpty()) {
      place.sentAhead = true;
      entry.accept(facts);
    }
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
