package jigsaw.squad;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;

/**
 * Sends each session one acknowledgement for all that has become durable since its last. One costs
 * as much as reading a frame, so those that nobody waits for are held, and cover several frames.
 */
final class Acknowledgements {
  private static final long HINT_REVIEW_MS = 500;

  private final Reports reports;
  private final Set<Session> soon = new LinkedHashSet<>();
  private final Set<Session> later = new LinkedHashSet<>();

  /** When each falls due, in that order. */
  private final SequencedMap<Session, Long> held = new LinkedHashMap<>();

  /** A standby gets no acknowledgements, with which its hint would be reviewed. */
  private final Set<Session> hinted = new LinkedHashSet<>();

  private final Coalesced sendSoon;
  private long hintsReviewedMs = Long.MIN_VALUE / 2;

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

  /** Tells the agent if the rules that are near their limit where it is have changed. */
  void hint(Session session) {
    boolean wasHinted = session.isHinted();
    session.hint(reports.hotPlaces());
    if (session.isHinted() && !wasHinted) {
      hinted.add(session);
    }
  }

  void tick(long nowMs) {
    if (nowMs - hintsReviewedMs >= HINT_REVIEW_MS) {
      hintsReviewedMs = nowMs;
      hinted.forEach(session -> session.hint(reports.hotPlaces()));
      hinted.removeIf(session -> !session.isOpen() || !session.isHinted());
    }
    for (Session session : later) {
      if (session.takesHeldAcks(nowMs)) {
        held.putIfAbsent(session, nowMs + Timings.ACK_HOLD_MS);
      } else {
        acknowledge(session);
      }
      hint(session);
    }
    later.clear();
    while (!held.isEmpty() && held.firstEntry().getValue() <= nowMs) {
      acknowledge(held.firstEntry().getKey());
    }
  }

  private void sendSoon() {
    for (Session session : soon) {
      acknowledge(session);
      hint(session);
    }
    soon.clear();
  }

  private void acknowledge(Session session) {
    held.remove(session);
    session.acknowledge();
  }
}
