package jigsaw.evidence.intake;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventReader;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.stamp.Stamp;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.replication.LocalCopy;
import jigsaw.evidence.replication.Replication;
import jigsaw.evidence.replication.ReplicationStream;
import jigsaw.evidence.replication.StreamEntry;
import jigsaw.evidence.state.Quota;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * One route from agents' frames to durable evidence. Only so much is under way at once; other
 * frames are {@link WaitingFrames}.
 */
final class Intake {
  /** Each has its own queue and its own bounds, so that none holds up another. */
  enum Route {
    LIVE(Lane.LIVE, Priority.LIVE),

    /** A backlog's urgent frames. They use the replay's credit, but are live work. */
    OVERTAKING(Lane.REPLAY, Priority.LIVE),

    /**
     * The parts of live frames that repeat what is only on disk. Each partner must read that too,
     * which on the live stream would hold up all that follows.
     */
    REPEATS(Lane.LIVE, Priority.REPLAY),

    REPLAY(Lane.REPLAY, Priority.REPLAY);

    /** Whose credit its frames use. */
    final Lane lane;

    final Priority priority;

    Route(Lane lane, Priority priority) {
      this.lane = lane;
      this.priority = priority;
    }

    static Route of(int tag) {
      return (tag & 1) == 0 ? LIVE : FromAgent.isUrgent(tag) ? OVERTAKING : REPLAY;
    }
  }

  private static final Route[] ROUTES = Route.values();

  /** How far ahead of this node's clock input may be dated and still count as due. */
  static final long CLOCK_SKEW_MS = 100;

  /**
   * Room for the credit of about 5,000 links, with a frame beyond each. To refuse links that keep
   * to their credit would only add their handshakes to an overload.
   */
  private static final long WAITING_BYTES = 128 << 20;

  /**
   * Bounds the bytes that are being replicated. They are served in order, so with more an urgent
   * frame would wait longer.
   */
  private static final long LIVE_UNDER_WAY_BYTES = 2 << 20;

  /** The same for replay. More would lengthen the syncs that urgent batches share with it. */
  private static final long REPLAY_UNDER_WAY_BYTES = 384 << 10;

  /**
   * Frames that wait for a signature or a read are bounded apart, so that they hold up no others.
   */
  private static final long UNCHECKED_BYTES = 2 << 20;

  /** Urgent frames have this much room beyond those. */
  private static final long URGENT_ROOM_BYTES = 256 << 10;

  /**
   * A backlog's urgent frames may take this much more of the live stream than all other frames do.
   * With a fixed share they would slow to a trickle just when that stream is long.
   */
  private static final long OVERTAKING_BYTES = 16 << 10;

  /** A frame costs at least as much as this many events. */
  private static final int LEAST_FRAME_EVENTS = 16;

  /** A log with this many holes takes only events that join what it has. */
  private static final int MOST_RANGES = 16_384;

  private final StripeContext stripe;
  private final Route route;
  private final Function<Route, Intake> routes;
  private final Lane lane;
  private final Priority priority;
  private final long underWayLimitBytes;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final LocalCopy copy;
  private final ReplicationStream stream;
  private final Signatures signatures;
  private final AckSender acknowledgements;
  private final WaitingFrames<Session> waiting;
  private final EventReader reader = new EventReader();
  private final EncodedBatch view = new EncodedBatch();
  private long uncheckedBytes;
  private long overtakingBytes;
  private boolean stepQueued;

  /** The latest entry that the present frame has given. */
  private @Nullable StreamEntry lastEntry;

  Intake(
      StripeContext stripe,
      Route route,
      Function<Route, Intake> routes,
      StoredLogs logs,
      Replicas replicas,
      Replication replication,
      Signatures signatures,
      AckSender acknowledgements) {
    boolean live = route.priority == Priority.LIVE;
    this.stripe = stripe;
    this.route = route;
    this.routes = routes;
    this.lane = route.lane;
    this.priority = route.priority;
    this.underWayLimitBytes = live ? LIVE_UNDER_WAY_BYTES : REPLAY_UNDER_WAY_BYTES;
    this.waiting = new WaitingFrames<>(lane);
    this.logs = logs;
    this.replicas = replicas;
    this.copy = replication.copy;
    this.stream = live ? replication.live : replication.replay;
    this.signatures = signatures;
    this.acknowledgements = acknowledgements;
  }

  /**
   * Takes a frame of events or markers for which the session had credit. The bytes are the link's,
   * so a frame that must wait is copied.
   */
  void take(Session session, byte[] bytes, int offset, int length) {
    if (priority == Priority.LIVE
        && waiting.isEmpty()
        && hasRoom(FromAgent.isUrgent(bytes[offset]))) {
      start(session, bytes, offset, length);
    } else if (waiting.bytes() >= WAITING_BYTES) {
      session.refuse(ToAgent.Refused.Cause.BUSY, "this node is overloaded");
    } else {
      // An agent's frame of the recent past may begin up to a window before it.
      long recentMs = stripe.rulebook().recentMs() + stripe.mission().windowMs();
      byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
      waiting.add(session, frame, stripe.loop().wallMs() - recentMs);
      queueStep();
    }
  }

  private boolean hasRoom(boolean urgent) {
    long roomBytes = urgent ? URGENT_ROOM_BYTES : 0;
    boolean streamHasRoom =
        route == Route.OVERTAKING
            ? overtakingBytes < OVERTAKING_BYTES + (stream.unfinishedBytes() - overtakingBytes)
            : stream.unfinishedBytes() < underWayLimitBytes + roomBytes;
    return streamHasRoom && uncheckedBytes < UNCHECKED_BYTES + roomBytes;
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

  /**
   * Two routes share each stream, and one that has nothing under way hears of no finished entry.
   */
  private void offerRoom() {
    for (Route each : ROUTES) {
      if (each.priority == priority) {
        routes.apply(each).queueStep();
      }
    }
  }

  private int step() {
    int events = 0;
    while (events < Scheduler.STEP_EVENTS && canStep()) {
      events += Math.max(LEAST_FRAME_EVENTS, waiting.serve(this::startAll));
    }
    stepQueued = false;
    queueStep();
    return Scheduler.costOf(events);
  }

  private int startAll(Session session, List<byte[]> frames) {
    int events = 0;
    for (byte[] frame : frames) {
      events += start(session, frame, 0, frame.length);
    }
    return events;
  }

  /** Returns how many entries the frame had. */
  private int start(Session session, byte[] bytes, int offset, int length) {
    if (!isServed(session)) {
      return 0;
    }
    try {
      return (bytes[offset] & ~3) == FromAgent.EVENTS
          ? takeEvents(session, bytes, offset, length)
          : takeMarkers(session, Arrays.copyOfRange(bytes, offset, offset + length));
    } catch (MalformedException e) {
      noteProblem(
          session, AgentProblem.Cause.MALFORMED, "it sent an unreadable frame: " + e.getMessage());
      session.refuse(ToAgent.Refused.Cause.PROTOCOL, String.valueOf(e.getMessage()));
      return 0;
    }
  }

  private static boolean isServed(Session session) {
    if (!session.agent.squad.votes() || session.agent.squad.isDropped()) {
      refuseForLackOfCopy(session);
    }
    return session.isOpen();
  }

  private int takeEvents(Session session, byte[] bytes, int offset, int length) {
    long wallMs = stripe.loop().wallMs();
    reader.open(bytes, offset + 1, length - 1).next();
    long firstMs = reader.timeMs();
    long firstFuture = 0;
    long aheadMs = 0;
    do {
      if (reader.timeMs() > wallMs + CLOCK_SKEW_MS && firstFuture == 0) {
        firstFuture = reader.seq();
        aheadMs = reader.timeMs() - wallMs;
      }
    } while (reader.next());
    int end = offset + length;
    if (reader.position() < end) {
      throw new MalformedException(end - reader.position() + " bytes follow its events");
    }
    EncodedBatch batch = view.wrap(session.agent.index, false, bytes, offset + 1, length - 1);
    if (!isReadyToCompare(session, LogKind.EVENTS, batch.first(), batch.last())) {
      takeRepeat(session, Arrays.copyOfRange(bytes, offset, end), LogKind.EVENTS);
      return 0;
    }
    boolean urgent = FromAgent.isUrgent(bytes[offset]);
    Stamp.READ.events(stripe.mission(), batch.agent(), batch.first(), batch.last(), urgent);
    if (!admits(session, batch, reader.timeMs() - firstMs, urgent)) {
      return batch.count();
    }
    if (urgent) {
      session.timeUrgent(wallMs - reader.timeMs());
    }
    if (firstFuture == 0) {
      session.agent.squad.positions.note(
          batch.agent(), batch.last(), reader.latE7(), reader.lonE7());
      // Before the frame is durable: a hinted agent sends it again, as urgent.
      acknowledgements.hint(session);
      submit(session, batch, urgent);
    } else {
      rejectFuture(session, LogKind.EVENTS, firstFuture, batch.last(), aheadMs);
      if (firstFuture > batch.first()) {
        submit(session, batch.slice(batch.first(), firstFuture - 1), urgent);
      }
    }
    endFrame(session, length, urgent);
    return batch.count();
  }

  /** If not, the old evidence that these numbers repeat is being fetched. */
  private boolean isReadyToCompare(Session session, LogKind log, long first, long last) {
    logs.old.begin();
    return logs.isReadyToCompare(session.agent.index, log, first, last);
  }

  /** Takes a frame that repeats evidence which is not in memory. What is new in it goes on. */
  private void takeRepeat(Session session, byte[] frame, LogKind log) {
    if (priority != Priority.LIVE) {
      startOnceFetched(session, frame);
      return;
    }
    int agent = session.agent.index;
    FrameParts parts = FrameParts.of(FromAgent.decode(agent, frame), logs.held(agent, log));
    // Each part frees as much credit as it is long.
    session.release(lane, frame.length - parts.bytes());
    Intake slow = routes.apply(lane == Lane.LIVE ? Route.REPEATS : Route.REPLAY);
    parts.repeated().forEach(part -> slow.take(session, part, 0, part.length));
    parts.fresh().forEach(part -> start(session, part, 0, part.length));
  }

  private void startOnceFetched(Session session, byte[] frame) {
    uncheckedBytes += frame.length;
    logs.old.resume(
        priority.queue,
        () -> {
          uncheckedBytes -= frame.length;
          int entries = start(session, frame, 0, frame.length);
          queueStep();
          return entries;
        });
  }

  /** Counts the batch, or refuses the link if the agent is past one of its bounds. */
  private boolean admits(Session session, EncodedBatch batch, long spanMs, boolean urgent) {
    long missionAgeMs = stripe.loop().wallMs() - stripe.mission().startsMs();
    if (!session.agent.quota.take(
        batch.length() + 1, spanMs, missionAgeMs, logs.roomBytes(), stripe.nowMs())) {
      String detail = "it records more than " + Quota.BYTES_PER_MS + " kB a second";
      noteProblem(session, AgentProblem.Cause.FLOODING, detail);
      session.refuse(ToAgent.Refused.Cause.BUSY, detail);
      return false;
    }
    stripe.count(Counters.Name.BATCHES_FROM_AGENTS, 1);
    stripe.count(Counters.Name.URGENT_BATCHES_FROM_AGENTS, urgent ? 1 : 0);
    stripe.count(Counters.Name.EVENTS_FROM_AGENTS, batch.count());
    RangeSet durable = session.agent.durable().events();
    if (durable.intersects(batch.first(), batch.last())) {
      stripe.count(Counters.Name.DUPLICATE_BATCHES_FROM_AGENTS, 1);
    }
    if (durable.rangeCount() >= MOST_RANGES
        && !durable.intersects(batch.first() - 1, batch.last() + 1)) {
      noteProblem(session, AgentProblem.Cause.MALFORMED, "its log has " + MOST_RANGES + " holes");
      session.refuse(ToAgent.Refused.Cause.BUSY, "fill some holes in the log first");
      return false;
    }
    return true;
  }

  private int takeMarkers(Session session, byte[] frame) {
    if (!(FromAgent.decode(session.agent.index, frame) instanceof FromAgent.Markers sent)) {
      throw new MalformedException("its tag " + frame[0] + " is out of turn");
    }
    if (!session.mayListActions()
        && sent.markers().stream().anyMatch(marker -> marker.reported() != null)) {
      throw new MalformedException(
          "a marker lists actions, which this link's version does not allow");
    }
    LongSummaryStatistics windows =
        sent.markers().stream().mapToLong(Marker::window).summaryStatistics();
    if (!isReadyToCompare(session, LogKind.MARKERS, windows.getMin(), windows.getMax())) {
      takeRepeat(session, frame, LogKind.MARKERS);
      return 0;
    }
    Mission mission = stripe.mission();
    Stamp.READ.markers(mission, sent.markers());
    List<Marker> due = new ArrayList<>();
    for (Marker marker : sent.markers()) {
      long window = marker.window();
      if (window < mission.firstWindow()) {
        noteProblem(
            session, AgentProblem.Cause.MALFORMED, "it marked a window outside the mission");
        reject(session, ToAgent.Reject.Cause.OUTSIDE_MISSION, marker);
        continue;
      }
      long aheadMs = mission.endOf(window) - stripe.loop().wallMs();
      if (aheadMs > CLOCK_SKEW_MS) {
        rejectFuture(session, LogKind.MARKERS, window, window, aheadMs);
      } else {
        due.add(marker);
      }
    }
    int bytes = frame.length;
    uncheckedBytes += bytes;
    boolean urgent = lane == Lane.LIVE && (sent.urgent() || session.isInCrowd());
    signatures.check(
        lane,
        urgent,
        session.isPolled() && !urgent,
        due,
        bySigned -> takeChecked(session, bySigned, bytes, urgent));
    return sent.markers().size();
  }

  private void takeChecked(
      Session session, Map<Boolean, List<Marker>> bySigned, int frameBytes, boolean urgent) {
    uncheckedBytes -= frameBytes;
    for (Marker forged : bySigned.getOrDefault(false, List.of())) {
      noteProblem(
          session,
          AgentProblem.Cause.BAD_SIGNATURE,
          "its marker for the window that ends at "
              + Instant.ofEpochMilli(stripe.mission().endOf(forged.window()))
              + " is not signed with its roster key for this mission");
      reject(session, ToAgent.Reject.Cause.BAD_SIGNATURE, forged);
    }
    if (isServed(session)) {
      for (Marker marker : bySigned.getOrDefault(true, List.of())) {
        submit(session, EncodedBatch.of(marker), urgent);
      }
      endFrame(session, frameBytes, urgent);
    }
    queueStep();
  }

  private void submit(Session session, EncodedBatch batch, boolean urgent) {
    if (copy.storeIfNew(batch)) {
      replicate(session, batch, urgent);
    } else {
      submitOverlapping(session, batch, urgent);
    }
  }

  /** Replicates as much of it as agrees with what is stored. What has expired cannot agree. */
  private void submitOverlapping(Session session, EncodedBatch batch, boolean urgent) {
    RangeSet differing = copy.store(session.agent, batch);
    if (differing == null) {
      refuseForLackOfCopy(session);
      return;
    }
    if (!differing.isEmpty()) {
      session.reject(ToAgent.Reject.Cause.CONFLICT, batch.log(), differing);
    }
    RangeSet agreed = batch.numbers().minus(differing);
    RangeSet readable = agreed.minus(logs.expired(batch.agent(), batch.log()));
    if (!readable.equals(agreed)) {
      LogBase base = Objects.requireNonNull(logs.store().base(batch.agent()));
      session.tellExpired(batch.log(), agreed.minus(readable), base.marker().window());
    }
    batch.only(readable).forEach(run -> replicate(session, run, urgent));
  }

  private void replicate(Session session, EncodedBatch batch, boolean urgent) {
    StreamEntry.Outcome outcome = session.outcomes[route.ordinal()];
    if (outcome == null) {
      outcome = session.outcomes[route.ordinal()] = new Answers(session);
    }
    lastEntry = stream.append(session.agent, batch, urgent, outcome);
    overtakingBytes += route == Route.OVERTAKING ? lastEntry.length() : 0;
    lastEntry.creditBytes = 0;
  }

  /** The frame's credit is freed with its last entry, or now if it gave none. */
  private void endFrame(Session session, int bytes, boolean urgent) {
    if (lastEntry == null) {
      release(session, bytes, urgent);
    } else {
      lastEntry.creditBytes = bytes;
      lastEntry = null;
    }
  }

  private void release(Session session, int bytes, boolean urgent) {
    boolean shortOfCredit = session.release(lane, bytes);
    if (lane == Lane.LIVE) {
      acknowledgements.queue(session, urgent || shortOfCredit);
    } else if (urgent || session.isReplayWorthAnAck()) {
      acknowledgements.queue(session, true);
    } else {
      acknowledgements.hold(session);
    }
  }

  /** Tells one session what becomes of its batches on this route. */
  private final class Answers implements StreamEntry.Outcome {
    private final Session session;

    Answers(Session session) {
      this.session = session;
    }

    @Override
    public void durable(LogKind log, long first, long last) {
      session.noteDurable(log, first, last);
    }

    @Override
    public void contradicted(LogKind log, RangeSet numbers) {
      session.reject(ToAgent.Reject.Cause.CONFLICT, log, numbers);
    }

    @Override
    public void finished(StreamEntry entry, boolean answered) {
      if (!answered) {
        refuseForLackOfCopy(session);
      }
      overtakingBytes -= route == Route.OVERTAKING ? entry.length() : 0;
      release(session, entry.creditBytes, entry.urgent);
      offerRoom();
    }
  }

  private static void refuseForLackOfCopy(Session session) {
    session.refuse(ToAgent.Refused.Cause.BUSY, "this node could not make a second copy");
  }

  private static void reject(Session session, ToAgent.Reject.Cause cause, Marker marker) {
    session.reject(cause, LogKind.MARKERS, RangeSet.of(marker.window(), marker.window()));
  }

  private void rejectFuture(Session session, LogKind log, long first, long last, long aheadMs) {
    String subject = log == LogKind.EVENTS ? "event " + first : "marker";
    noteProblem(
        session,
        AgentProblem.Cause.FUTURE_DATED,
        "its " + subject + " is dated " + aheadMs + " ms in the future, and waits until it is due");
    session.reject(ToAgent.Reject.Cause.FUTURE_DATED, log, RangeSet.of(first, last));
  }

  private void noteProblem(Session session, AgentProblem.Cause cause, String detail) {
    replicas.noteProblem(session.agent, cause, detail);
  }
}
