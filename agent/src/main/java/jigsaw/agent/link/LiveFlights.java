package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import jigsaw.wire.agent.ToAgent;

/** What went, or should have gone, by the live lane lately, and when its answer is late. */
final class LiveFlights {
  /** After this long it is no longer live, and is left to the replay lane. */
  static final long LIVE_FOR_MS = 2000;

  /** Nodes check the fleet's signatures in a queue of their own. */
  private static final long MARKER_PATIENCE_MS = 800;

  /** One flush's events and markers. */
  record Flight(Items items, boolean urgent, long firstSentMs, long sentMs) {
    long lateAtMs(Session session, Failover failover) {
      return sentMs + failover.stretch(patienceMs(session));
    }

    long patienceMs(Session session) {
      long batchingMs = items.events().isEmpty() ? MARKER_PATIENCE_MS : ToAgent.Ack.PATIENCE_MS;
      batchingMs += session.holdMs(sentMs, batchingMs);
      return urgent ? session.patienceMs() : batchingMs + 3 * session.roundTripMs();
    }
  }

  private final List<Flight> flights = new ArrayList<>();

  void add(Flight flight) {
    flights.removeIf(old -> flight.sentMs - old.firstSentMs > LIVE_FOR_MS);
    flights.add(flight);
  }

  /** Returns whether this completed a flight that was never late. */
  boolean answered(Items items, Session session, long nowMs) {
    boolean inTime = false;
    for (Flight flight : flights) {
      boolean early = nowMs - flight.firstSentMs <= flight.patienceMs(session);
      flight.items.removeAll(items);
      inTime |= early && flight.items.isEmpty();
    }
    flights.removeIf(flight -> flight.items.isEmpty());
    return inTime;
  }

  long lateAtMs(Session session, Failover failover) {
    long earliestMs = Long.MAX_VALUE;
    for (Flight flight : flights) {
      earliestMs = Math.min(earliestMs, flight.lateAtMs(session, failover));
    }
    return earliestMs;
  }

  /** Removes all flights, and returns those that are still live. */
  List<Flight> take(long nowMs) {
    List<Flight> live =
        flights.stream().filter(flight -> nowMs - flight.firstSentMs <= LIVE_FOR_MS).toList();
    flights.clear();
    return live;
  }

  /** As {@link #take}, but as one flight, since a node's cost is in frames and not in events. */
  Optional<Flight> takeJoined(long nowMs) {
    return take(nowMs).stream()
        .reduce(
            (joined, next) -> {
              joined.items.addAll(next.items);
              return new Flight(
                  joined.items, joined.urgent || next.urgent, next.firstSentMs, next.sentMs);
            });
  }

  /** Nothing can be done for them now, so their waits start again. */
  void postpone(long nowMs) {
    take(nowMs).forEach(old -> add(new Flight(old.items, old.urgent, old.firstSentMs, nowMs)));
  }

  /** There is a new link to turn to, so what was postponed is late again. */
  void resume() {
    flights.replaceAll(old -> new Flight(old.items, old.urgent, old.firstSentMs, old.firstSentMs));
  }
}
