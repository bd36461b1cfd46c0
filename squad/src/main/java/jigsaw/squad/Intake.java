package jigsaw.squad;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;

/**
 * One lane's way from agents' frames to durable evidence. Only so much is under way at once; other
 * frames are {@link WaitingFrames}.
 */
final class Intake {
  /** How far ahead of this node's clock input may be dated and still count as due. */
  static final long CLOCK_SKEW_MS = 100;

  private static final long WAITING_BYTES = 32 << 20;

  /** What is under way is served in order, so more would only be a queue that nothing can pass. */
  private static final int MOST_UNDER_WAY = 256;

  /** Urgent frames have room beyond that, so that they need not wait for a slot. */
  private static final int MOST_UNDER_WAY_IF_URGENT = 1024;

  private static final int STEP_TURNS = 32;

  /** A log with this many holes takes only events that join what it has. */
  private static final int MOST_RANGES = 16_384;

  private final StripeContext stripe;
  private final Lane lane;
  private final Priority priority;
  private final long underWayLimitBytes;
  private final Replicas replicas;
  private final Offers offers;
  private final Signatures signatures;
  private final Acknowledgements acknowledgements;
  private final WaitingFrames<Session> waiting;
  private int underWay;
  private int awaitingSignatures;
  private long underWayBytes;
  private boolean stepQueued;

  Intake(
      StripeContext stripe,
      Lane lane,
      Replicas replicas,
      Offers offers,
      Signatures signatures,
      Acknowledgements acknowledgements) {
    this.stripe = stripe;
    this.lane = lane;
    this.priority = lane == Lane.LIVE ? Priority.LIVE : Priority.REPLAY;
    this.underWayLimitBytes = lane == Lane.LIVE ? 2 << 20 : 256 << 10;
    this.waiting = new WaitingFrames<>(lane);
    this.replicas = replicas;
    this.offers = offers;
    this.signatures = signatures;
    this.acknowledgements = acknowledgements;
  }

  boolean isBusy() {
    return underWay > 0;
  }

  /** Takes a frame of events or markers for which the session had credit. */
  void take(Session session, byte[] frame) {
    if (lane == Lane.LIVE && waiting.isEmpty() && hasRoom(FromAgent.isUrgent(frame))) {
      start(session, List.of(frame));
    } else if (waiting.bytes() >= WAITING_BYTES) {
      session.refuse(ToAgent.Refused.Cause.BUSY, "this node is overloaded");
    } else {
      // An agent's frame of the recent past may begin up to a window before it.
      long recentMs = stripe.rulebook().recentMs() + stripe.mission().windowMs();
      waiting.add(session, frame, stripe.loop().wallMs() - recentMs);
      queueStep();
    }
  }

  private boolean hasRoom(boolean urgent) {
    return underWay - awaitingSignatures < (urgent ? MOST_UNDER_WAY_IF_URGENT : MOST_UNDER_WAY)
        && underWayBytes < underWayLimitBytes;
  }

  private boolean canStep() {
    return !waiting.isEmpty() && hasRoom(waiting.hasUrgent());
  }

  private void queueStep() {
    if (!stepQueued && canStep()) {
      stepQueued = true;
      stripe.scheduler().defer(priority, this::step);
    }
  }

  private int step() {
    int entries = 0;
    for (int turn = 0; turn < STEP_TURNS && entries < Parcel.STEP_EVENTS && canStep(); turn++) {
      entries += waiting.serve(this::start);
    }
    stepQueued = false;
    queueStep();
    return entries;
  }

  private int start(Session session, List<byte[]> frames) {
    return session.isOpen() ? new Delivery(session).start(frames) : 0;
  }

  /** Some frames of one link, until all their parcels have finished. */
  private final class Delivery implements Offers.Outcome {
    private final Session session;
    private int bytes;
    private boolean urgent;

    /** Whether it is worth three syncs of its own. */
    private boolean pressing;

    private int unfinished = 1;

    Delivery(Session session) {
      this.session = session;
    }

    int start(List<byte[]> frames) {
      for (byte[] frame : frames) {
        bytes += frame.length;
      }
      underWay++;
      underWayBytes += bytes;
      int entries = 0;
      try {
        for (FromAgent message : withinQuota(FromAgent.decodeJoined(session.agent.index, frames))) {
          if (message instanceof FromAgent.Events events) {
            urgent |= events.urgent();
            pressing =
                events.urgent()
                    && (session.isHinted() || session.agent.squad.fold.isNews(events.batch()));
            entries += events.batch().events().size();
            takeEvents(events.batch());
          } else if (message instanceof FromAgent.Markers markers) {
            entries += markers.markers().size();
            takeMarkers(markers.markers());
          }
        }
      } catch (MalformedException e) {
        noteProblem(Problem.Cause.MALFORMED, "it sent an unreadable frame: " + e.getMessage());
        session.refuse(ToAgent.Refused.Cause.PROTOCOL, String.valueOf(e.getMessage()));
      }
      finished(true);
      return entries;
    }

    /** All of them, or none if they have events beyond the agent's quota. */
    private List<FromAgent> withinQuota(List<FromAgent> messages) {
      long spanMs = 0;
      boolean anyEvents = false;
      for (FromAgent message : messages) {
        if (message instanceof FromAgent.Events events) {
          anyEvents = true;
          spanMs += events.batch().last().timeMs() - events.batch().first().timeMs();
        }
      }
      if (!anyEvents || session.agent.quota.take(bytes, spanMs, stripe.nowMs())) {
        return messages;
      }
      String detail = "it records more than " + Quota.BYTES_PER_MS + " kB a second";
      noteProblem(Problem.Cause.FLOODING, detail);
      session.refuse(ToAgent.Refused.Cause.BUSY, detail);
      return List.of();
    }

    private void takeEvents(EventBatch batch) {
      stripe.count(Counters.Name.BATCHES_FROM_AGENTS, 1);
      stripe.count(Counters.Name.URGENT_BATCHES_FROM_AGENTS, urgent ? 1 : 0);
      stripe.count(Counters.Name.PRESSING_BATCHES_FROM_AGENTS, pressing ? 1 : 0);
      stripe.count(Counters.Name.EVENTS_FROM_AGENTS, batch.events().size());
      RangeSet durable = session.agent.durable.events();
      if (durable.intersects(batch.firstSeq(), batch.lastSeq())) {
        stripe.count(Counters.Name.DUPLICATE_BATCHES_FROM_AGENTS, 1);
      }
      if (durable.rangeCount() >= MOST_RANGES
          && !durable.intersects(batch.firstSeq() - 1, batch.lastSeq() + 1)) {
        noteProblem(Problem.Cause.MALFORMED, "its log has " + MOST_RANGES + " holes");
        session.refuse(ToAgent.Refused.Cause.BUSY, "fill some holes in the log first");
        return;
      }
      long lastDue = batch.lastSeq();
      long wallMs = stripe.loop().wallMs();
      for (Event event : batch.events()) {
        if (event.timeMs() > wallMs + CLOCK_SKEW_MS) {
          lastDue = event.seq() - 1;
          rejectFuture(Log.EVENTS, event.seq(), batch.lastSeq(), event.timeMs() - wallMs);
          break;
        }
      }
      for (long from = batch.firstSeq(); from <= lastDue; from += Parcel.STEP_EVENTS) {
        long through = Math.min(lastDue, from + Parcel.STEP_EVENTS - 1);
        submit(new Parcel.OfEvents(batch.slice(from, through)));
      }
    }

    private void takeMarkers(List<Marker> markers) {
      Mission mission = stripe.mission();
      List<Marker> due = new ArrayList<>();
      for (Marker marker : markers) {
        long window = marker.window();
        if (window < mission.firstWindow() || window > mission.lastWindow()) {
          noteProblem(Problem.Cause.MALFORMED, "it marked a window outside the mission");
          reject(ToAgent.Reject.Cause.OUTSIDE_MISSION, marker);
          continue;
        }
        long aheadMs = mission.endOf(window) - stripe.loop().wallMs();
        if (aheadMs > CLOCK_SKEW_MS) {
          rejectFuture(Log.MARKERS, window, window, aheadMs);
        } else {
          due.add(marker);
        }
      }
      unfinished++;
      awaitingSignatures++;
      signatures.check(lane, due, this::takeChecked);
    }

    private void takeChecked(Map<Boolean, List<Marker>> bySigned) {
      awaitingSignatures--;
      for (Marker forged : bySigned.getOrDefault(false, List.of())) {
        noteProblem(
            Problem.Cause.BAD_SIGNATURE,
            "its marker for the window that ends at "
                + Instant.ofEpochMilli(stripe.mission().endOf(forged.window()))
                + " is not signed with its roster key for this mission");
        reject(ToAgent.Reject.Cause.BAD_SIGNATURE, forged);
      }
      bySigned.getOrDefault(true, List.of()).forEach(marker -> submit(new Parcel.OfMarker(marker)));
      finished(true);
    }

    private void reject(ToAgent.Reject.Cause cause, Marker marker) {
      session.reject(cause, Log.MARKERS, RangeSet.of(marker.window(), marker.window()));
    }

    private void rejectFuture(Log log, long first, long last, long aheadMs) {
      String subject = log == Log.EVENTS ? "event " + first : "marker";
      noteProblem(
          Problem.Cause.FUTURE_DATED,
          "its "
              + subject
              + " is dated "
              + aheadMs
              + " ms in the future, and waits until it is due");
      session.reject(ToAgent.Reject.Cause.FUTURE_DATED, log, RangeSet.of(first, last));
    }

    private void noteProblem(Problem.Cause cause, String detail) {
      replicas.noteProblem(session.agent, cause, detail);
    }

    private void submit(Parcel parcel) {
      unfinished++;
      offers.submit(session.agent, parcel, priority, pressing, this);
    }

    @Override
    public void durable(Parcel part) {
      session.noteDurable(part);
    }

    @Override
    public void contradicted(Log log, RangeSet numbers) {
      session.reject(ToAgent.Reject.Cause.CONFLICT, log, numbers);
    }

    @Override
    public void finished(boolean answered) {
      if (!answered) {
        session.refuse(ToAgent.Refused.Cause.BUSY, "this node could not make a second copy");
      }
      if (--unfinished == 0) {
        underWay--;
        underWayBytes -= bytes;
        boolean shortOfCredit = session.release(lane, bytes);
        acknowledgements.queue(session, urgent || shortOfCredit || lane == Lane.REPLAY);
        queueStep();
      }
    }
  }
}
