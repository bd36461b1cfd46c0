package jigsaw.squad;

import java.util.LinkedHashSet;
import java.util.Set;
import jigsaw.host.Loop;

/** Sends each session one acknowledgement for all that has become durable since its last. */
final class Acknowledgements {
  private final Reports reports;
  private final Set<Session> soon = new LinkedHashSet<>();
  private final Set<Session> later = new LinkedHashSet<>();
  private final Coalesced sendSoon;

  Acknowledgements(Loop loop, Reports reports) {
    this.reports = reports;
    this.sendSoon = new Coalesced(loop, () -> send(soon));
  }

  /** Sends it when the present task ends, or else with the next tick. */
  void queue(Session session, boolean atOnce) {
    if (atOnce) {
      later.remove(session);
      soon.add(session);
      sendSoon.request();
    } else {
      later.add(session);
    }
  }

  void tick() {
    send(later);
  }

  private void send(Set<Session> sessions) {
    for (Session session : sessions) {
      session.acknowledge();
      session.hint(reports.hotPlaces());
    }
    sessions.clear();
  }
}
