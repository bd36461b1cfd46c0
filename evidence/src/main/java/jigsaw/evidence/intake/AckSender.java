package jigsaw.evidence.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.Timings;

/**
 * Sends each session one acknowledgement for all that has become durable since its last. One costs
 * as much as reading a frame, so those that nobody waits for are held, and cover several frames.
 */
final class AckSender {
  private static final long HINT_REVIEW_MS = 100;
  private static final int HELD_PER_STEP = 13;

  private final StripeContext stripe;
  private final List<Session> soon = new ArrayList<>();

  /** In the order in which they fall due. One that was sent early stays until then. */
  private final Deque<Session> held = new ArrayDeque<>();

  /**
   * The sessions that have a hint. Hints are reviewed with each frame of events, and these also on
   * a timer, since an agent's standby link gets none.
   */
  private final Set<Session> hinted = new LinkedHashSet<>();

  private final Coalesced sendSoon;
  private final Scheduler.Job sendHeld = this::sendHeld;
  private boolean sendingHeld;
  private long hintsReviewedMs = Long.MIN_VALUE / 2;

  AckSender(StripeContext stripe) {
    this.stripe = stripe;
    this.sendSoon = new Coalesced(stripe.loop(), this::sendSoon);
  }

  /** Sends it when the present task ends, or else holds it. */
  void queue(Session session, boolean atOnce) {
    if (atOnce || !session.takesHeldAcks(stripe.nowMs())) {
      session.ackOwed = true;
      soon.add(session);
      sendSoon.request();
    } else {
      hold(session);
    }
  }

  void hold(Session session) {
    session.ackOwed = true;
    if (session.ackHeldUntilMs == Session.NOT_HELD) {
      session.ackHeldUntilMs = stripe.nowMs() + Timings.ACK_HOLD_MS;
      held.add(session);
    }
  }

  /** Sends what is held for the session, and holds nothing for a while. */
  void onPing(Session session) {
    session.bePrompt();
    session.acknowledgeIfOwed();
  }

  /** Tells the agent if the rules that are near their limit where it is have changed. */
  void hint(Session session) {
    boolean wasHinted = session.isHinted();
    session.hint();
    if (session.isHinted() && !wasHinted) {
      hinted.add(session);
    }
  }

  void tick(long nowMs) {
    if (nowMs - hintsReviewedMs >= HINT_REVIEW_MS) {
      hintsReviewedMs = nowMs;
      hinted.forEach(Session::hint);
      hinted.removeIf(session -> !session.isOpen() || !session.isHinted());
    }
    sendHeldLater(nowMs);
  }

  private boolean isHeldDue(long nowMs) {
    return !held.isEmpty() && held.getFirst().ackHeldUntilMs <= nowMs;
  }

  private void sendHeldLater(long nowMs) {
    if (!sendingHeld && isHeldDue(nowMs)) {
      sendingHeld = true;
      stripe.scheduler().defer(Priority.LIVE, sendHeld);
    }
  }

  private int sendHeld() {
    long nowMs = stripe.nowMs();
    int sent = 0;
    for (; sent < HELD_PER_STEP && isHeldDue(nowMs); sent++) {
      Session session = held.remove();
      session.ackHeldUntilMs = Session.NOT_HELD;
      session.acknowledgeIfOwed();
    }
    sendingHeld = false;
    sendHeldLater(nowMs);
    return sent * Scheduler.FRAME_EVENTS;
  }

  private void sendSoon() {
    soon.forEach(Session::acknowledgeIfOwed);
    soon.clear();
  }
}
