package jigsaw.squad;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import jigsaw.host.Loop;
import jigsaw.wire.agent.ToAgent;

/**
 * Sends each session one acknowledgement for all that has become durable since its last. One costs
 * as much as reading a frame, so those that nobody waits for are held, and cover several frames.
 */
final class Acknowledgements {
  private final Reports reports;
  private final Set<Session> soon = new LinkedHashSet<>();
  private final Set<Session> later = new LinkedHashSet<>();

  /** When each falls due, in that order. */
  private final SequencedMap<Session, Long> held = new LinkedHashMap<>();

  private final Coalesced sendSoon;

  Acknowledgements(Loop loop, Reports reports) {
    this.reports = reports;
    this.sendSoon = new Coalesced(loop, this::sendSoon);
  }

  /** Sends it when the present task ends, or else holds or sends it with the next tick. */
  void queue(Session session, boolean atOnce) {
    if (atOnce) {
      later.remove(session);
      soon.add(session);
      sendSoon.request();
    } else {
      later.add(session);
    }
  }

  /** Sends what is held for the session, and holds nothing for a while. */
  void onPing(Session session) {
    session.bePrompt();
    if (held.containsKey(session)) {
      acknowledge(session);
    }
  }

  void tick(long nowMs) {
    for (Session session : later) {
      if (session.takesHeldAcks(nowMs)) {
        held.putIfAbsent(session, nowMs + ToAgent.Ack.HOLD_MS);
      } else {
        acknowledge(session);
      }
      session.hint(reports.hotPlaces());
    }
    later.clear();
    while (!held.isEmpty() && held.firstEntry().getValue() <= nowMs) {
      acknowledge(held.firstEntry().getKey());
    }
  }

  private void sendSoon() {
    for (Session session : soon) {
      acknowledge(session);
      session.hint(reports.hotPlaces());
    }
    soon.clear();
  }

  private void acknowledge(Session session) {
    held.remove(session);
    session.acknowledge();
  }
}
