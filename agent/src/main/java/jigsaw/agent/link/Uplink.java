package jigsaw.agent.link;

import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import jigsaw.agent.link.LiveFlights.Flight;
import jigsaw.agent.spool.AgentLog;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Carries one agent's synced events and signed markers to its replicas until they are acknowledged.
 * Each unanswered item is in the backlog, or outstanding on an open session, or both.
 */
public final class Uplink {
  /** A silent link may be deaf rather than jammed, so it gets this much before the backlog does. */
  private static final long SILENT_BYTES = 32 << 10;

  private static final long GATE_POLL_MS = 50;
  private static final long STALL_POLL_MS = 1000;
  private static final int MAX_LIVE_FRAME_BYTES = 8 << 10;
  private static final int MAX_LIVE_MARKERS = 64;

  /** What the replicas said. Called on the loop. */
  public interface Listener {
    void acknowledged(Items items);

    /** These will never be acknowledged as they are. */
    void rejected(ToAgent.Reject.Cause cause, Items items);

    void refused(int node, ToAgent.Refused refusal);

    void hinted(long hotRules);

    /** The cluster's time at some moment of a round trip that has just ended. */
    void timed(long clusterMs, long roundTripMs);

    /** The agent now uses these replicas. */
    void moved(ToAgent.Moved moved);

    /** A whole briefing, which follows on the one before. */
    void briefed(byte[] briefing);
  }

  private final Loop loop;
  private final AgentLog log;
  private final Listener listener;
  private final Replicas replicas;
  private final Failover failover;
  private final Backlog backlog;
  private final BriefingFetch briefing;
  private final DueGate gate;
  private final Alarm alarm;
  private final Alarm starter;
  private final LiveFlights flights = new LiveFlights();
  private final Items unanswered = new Items();
  private final StallWatch oldestEvent = new StallWatch();
  private final StallWatch oldestMarker = new StallWatch();
  private final LongSupplier presentMs;
  private final long recentMs;
  private long hotRules;
  private boolean running;

  /** Takes the log's unacknowledged events, which must be synced, as its backlog. */
  public Uplink(
      Loop loop,
      RandomGenerator random,
      Rulebook rulebook,
      AgentLog log,
      Route route,
      LongSupplier presentMs,
      Listener listener) {
    this.loop = loop;
    this.log = log;
    this.presentMs = presentMs;
    this.listener = listener;
    replicas = new Replicas(route, loop, random, new Answers());
    failover = new Failover(replicas, random);
    briefing =
        new BriefingFetch(
            loop, random, rulebook.mission().edition(), this::openSession, listener::briefed);
    backlog = new Backlog(log);
    gate = new DueGate(loop, rulebook.mission());
    recentMs = rulebook.recentMs();
    alarm = new Alarm(loop, this::review);
    starter =
        new Alarm(
            loop,
            () -> {
              running = true;
              review();
            });
    unanswered.events().addAll(log.unacknowledgedEvents());
    backlog.waiting.addAll(unanswered);
  }

  /**
   * Begins with the replicas that an earlier run heard of. Whatever a node now says overrides it.
   */
  public void recall(ToAgent.Moved moved) {
    replicas.use(moved);
  }

  /** Starts to call the replicas after the delay. */
  public void connect(long delayMs) {
    starter.ringWithin(delayMs);
  }

  /** Brings the next pong forward. */
  public void askTime() {
    Session session = openSession();
    if (session != null && !session.awaitsPong()) {
      session.ping();
      review();
    }
  }

  /** How many links are open and answering. */
  public int linkCount() {
    long nowMs = Alarm.nowMs(loop);
    return (int) replicas.open().stream().filter(session -> session.healthy(nowMs)).count();
  }

  /** Whether some item has been neither acknowledged nor rejected for good. */
  public boolean awaitsAnswers() {
    return !unanswered.isEmpty();
  }

  /** Whether some item has not been given to any link. */
  public boolean hasBacklog() {
    return !backlog.waiting.isEmpty();
  }

  /** Should this event end up in the backlog, its urgency decides when it goes. */
  public void flag(long seq, Urgency urgency) {
    backlog.flag(seq, urgency);
  }

  /**
   * Takes new items, which must be synced and signed.
   *
   * @param live false for the past, which takes the replay lane and is not timed
   */
  public void send(Items items, boolean urgent, boolean live) {
    long nowMs = Alarm.nowMs(loop);
    unanswered.addAll(items);
    if (live) {
      launch(new Flight(items, urgent, nowMs, nowMs));
    } else {
      transmit(items, Lane.REPLAY, false);
    }
    review();
  }

  public void close() {
    running = false;
    starter.stop();
    briefing.close();
    alarm.stop();
    replicas.close();
  }

  private @Nullable Session openSession() {
    Session session = failover.active();
    return replicas.open().contains(session) ? session : null;
  }

  private void launch(Flight flight) {
    transmit(flight.items(), Lane.LIVE, flight.urgent());
    if (!gate.holding()) {
      // Also if it could not leave: another replica may have the credit that this one lacks.
      flights.add(flight);
    }
  }

  /** Sends what the active session can take now, and leaves the rest in the backlog. */
  private void transmit(Items items, Lane lane, boolean urgent) {
    backlog.waiting.addAll(items);
    Session session = failover.active();
    // A session that has just closed stays active until the next review, but has been requeued.
    if (session == null || !replicas.open().contains(session) || gate.holding()) {
      return;
    }
    RangeSet events = items.events();
    for (long seq = events.nextPresent(0); seq != Long.MAX_VALUE && canTake(session, lane); ) {
      EventBatch batch = log.read(seq, events.nextAbsent(seq) - 1, MAX_LIVE_FRAME_BYTES);
      session.send(new FromAgent.Events(lane, urgent, batch));
      backlog.waiting.events().remove(seq, batch.lastSeq());
      seq = events.nextPresent(batch.lastSeq() + 1);
    }
    RangeSet windows = items.windows();
    if (!windows.isEmpty() && windows.size() <= MAX_LIVE_MARKERS && canTake(session, lane)) {
      List<Marker> markers =
          log.markers().subMap(windows.first(0), true, windows.max(), true).values().stream()
              .filter(marker -> windows.contains(marker.window()))
              .toList();
      session.send(new FromAgent.Markers(lane, markers));
      Items.remove(backlog.waiting.windows(), windows);
    }
  }

  private boolean canTake(Session session, Lane lane) {
    return session.hasCredit(lane)
        && (session.bytesSinceHeard() < SILENT_BYTES || session.healthy(Alarm.nowMs(loop)));
  }

  /** Does whatever is due, and sets the alarm for what comes next. */
  private void review() {
    if (!running) {
      return;
    }
    long nowMs = Alarm.nowMs(loop);
    chooseSession(nowMs);
    Session session = failover.active();
    if (session != null) {
      replay(session);
      if (session.hotRules() != hotRules) {
        hotRules = session.hotRules();
        listener.hinted(hotRules);
      }
    }
    long nextMs = replicas.tend(nowMs, session, failover.wantsHome(nowMs));
    if (session != null && !unanswered.isEmpty()) {
      nextMs = Math.min(nextMs, flights.lateAtMs(session, failover));
      nextMs = Math.min(nextMs, nowMs + (gate.holding() ? GATE_POLL_MS : STALL_POLL_MS));
    }
    alarm.ringBy(nextMs);
  }

  private void chooseSession(long nowMs) {
    boolean moved = failover.review(nowMs);
    if (gate.holding() && failover.leaveIfTurnedAway(nowMs)) {
      gate.lift();
      moved = true;
    }
    Session session = failover.active();
    if (session == null) {
      return;
    }
    if (moved || !session.healthy(nowMs)) {
      oldestEvent.restart(nowMs);
      oldestMarker.restart(nowMs);
    }
    if (stalled(nowMs)) {
      // If a session that was left earlier holds the items, this one has yet to be tried.
      if (!session.working(nowMs)
          && replicas.open().stream().allMatch(s -> s.equals(session) || s.outstanding.isEmpty())) {
        moved = failover.late(nowMs);
      }
      replicas.open().stream().filter(s -> !s.working(nowMs)).forEach(this::requeue);
    } else if (!moved && nowMs >= flights.lateAtMs(session, failover)) {
      moved = failover.late(nowMs);
      if (!moved) {
        flights.postpone(nowMs);
      }
    }
    if (Objects.requireNonNull(failover.active()).healthy(nowMs)) {
      for (Session other : replicas.open()) {
        if (!other.healthy(nowMs) && !other.outstanding.isEmpty()) {
          replicas.suspicion.resent();
          requeue(other);
        }
      }
    }
    if (moved) {
      flights
          .takeJoined(nowMs)
          .ifPresent(
              old -> launch(new Flight(old.items(), old.urgent(), old.firstSentMs(), nowMs)));
    }
  }

  private boolean stalled(long nowMs) {
    // Markers replay last, so they are only expected to move once no events wait.
    boolean eventsStalled = oldestEvent.stalled(unanswered.events(), nowMs);
    boolean markersStalled =
        oldestMarker.stalled(unanswered.windows(), nowMs) && backlog.waiting.events().isEmpty();
    return (eventsStalled || markersStalled) && !gate.holding();
  }

  private void requeue(Session session) {
    Items lost = session.outstanding.common(unanswered);
    backlog.waiting.addAll(lost);
    session.outstanding.clear();
  }

  private void replay(Session session) {
    if (!session.awaitsPong() && hasBacklog()) {
      backlog.sendBurst(session, gate, presentMs.getAsLong() - recentMs);
    }
  }

  private void settle(Items items) {
    unanswered.removeAll(items);
    backlog.waiting.removeAll(items);
    backlog.acknowledged(items.events());
    replicas.open().forEach(session -> session.outstanding.removeAll(items));
  }

  private final class Answers implements Replicas.Listener {
    @Override
    public void heard(Session session, ToAgent message) {
      switch (message) {
        case ToAgent.Ack ack -> acknowledge(session, new Items(ack.events(), ack.windows()));
        case ToAgent.Reject reject -> reject(session, reject);
        case ToAgent.Refused refusal -> listener.refused(session.node, refusal);
        case ToAgent.Nudge nudge -> failover.suspect(nudge.node());
        case ToAgent.Welcome _ -> flights.resume();
        case ToAgent.Moved moved -> briefing.announced(moved.placementVersion());
        case ToAgent.Page page -> briefing.heard(session.node, page);
        case ToAgent.Pong pong -> {
          if (pong.clusterMs() != ToAgent.Pong.NO_TIME) {
            listener.timed(pong.clusterMs(), session.lastRoundTripMs());
          }
        }
        case ToAgent.Hint _ -> {}
      }
      review();
    }

    @Override
    public void moved(ToAgent.Moved moved) {
      listener.moved(moved);
    }

    @Override
    public void lost(Session session) {
      requeue(session);
      loop.execute(Uplink.this::review);
    }

    private void acknowledge(Session session, Items named) {
      Items items = named.common(unanswered);
      if (items.isEmpty()) {
        return;
      }
      settle(items);
      if (unanswered.isEmpty()) {
        replicas.suspicion.caughtUp();
      }
      if (flights.answered(items, session, Alarm.nowMs(loop))
          && session.equals(failover.active())) {
        failover.answeredInTime();
      }
      log.acknowledge(items.events(), items.windows());
      listener.acknowledged(items);
    }

    private void reject(Session session, ToAgent.Reject reject) {
      Items items = new Items(reject.events(), reject.windows()).common(unanswered);
      flights.answered(items, session, Alarm.nowMs(loop));
      if (reject.cause() == ToAgent.Reject.Cause.FUTURE_DATED) {
        session.turnedAwayUntilMs = Alarm.nowMs(loop) + DueGate.VALID_MS;
        if (session.equals(failover.active())) {
          gate.rejectedAt(reject.wallMs());
        }
        session.outstanding.removeAll(items);
        backlog.waiting.addAll(items);
      } else if (!items.isEmpty()) {
        settle(items);
        listener.rejected(reject.cause(), items);
      }
    }
  }
}
