package jigsaw.agent.link;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import jigsaw.agent.link.FailureDetector.Health;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Carries one agent's synced events and signed markers to its replicas until they are acknowledged.
 * Each unanswered item is in the backlog, or outstanding on an open link. None is sent twice on one
 * link. Only the last seconds' live items are copied to another, and only to a healthier one; a
 * backlog is sent again only when its link has ended.
 */
public final class Uplink {
  /** From this round trip on, waiting to find that an urgent frame was lost takes too long. */
  private static final long LONG_LINK_MS = 20;

  /** What was sent live stays live for one to two times this. */
  private static final long LIVE_FOR_MS = 2000;

  private static final long GATE_POLL_MS = 50;
  private static final int MAX_LIVE_FRAME_BYTES = 8 << 10;
  private static final int MAX_LIVE_MARKERS = 64;

  /** What the replicas said. Called on the loop. */
  public interface Listener {
    void acknowledged(EntryRanges items);

    /** These will never be acknowledged as they are. */
    void rejected(ToAgent.Reject.Cause cause, EntryRanges items);

    void refused(int node, ToAgent.Refused refusal);

    void hinted(long hotRules);

    /** The cluster's time at some moment of a round trip that has just ended. */
    void timed(long clusterMs, long roundTripMs);

    /** The agent now uses these replicas. */
    void moved(ToAgent.Moved moved);

    void nodesChanged(ToAgent.Nodes nodes);

    /** A whole mission update, which follows on the one before. */
    void updated(byte[] missionUpdate);
  }

  private final Loop loop;
  private final SpooledLog log;
  private final Listener listener;
  private final ReplicaLinks links;
  private final Backlog backlog;
  private final MissionUpdateFetch missionUpdate;
  private final Alarm alarm;
  private final Alarm starter;
  private final EntryRanges unanswered = EntryRanges.none();
  private final LongSupplier presentMs;
  private final long recentMs;
  private long hotRules;
  private boolean running;

  /** The items that went live in this period of {@link #LIVE_FOR_MS}, and in the last. */
  private EntryRanges newerLive = EntryRanges.none();

  private EntryRanges olderLive = EntryRanges.none();
  private long livePeriod;
  private long lastUrgentSeq;

  /** The live items that went last and were not urgent, and when. */
  private EntryRanges latestRoutine = EntryRanges.none();

  private long routineSentMs = -FailureDetector.NEVER;

  /** Takes the log's unacknowledged events, which must be synced, as its backlog. */
  public Uplink(
      Loop loop,
      RandomGenerator random,
      Rulebook rulebook,
      SpooledLog log,
      SquadRoute route,
      LongSupplier presentMs,
      Listener listener) {
    this.loop = loop;
    this.log = log;
    this.presentMs = presentMs;
    this.listener = listener;
    links = new ReplicaLinks(route, loop, rulebook.mission(), random, new Answers());
    missionUpdate =
        new MissionUpdateFetch(
            loop, random, rulebook.mission().changeNumber(), links::active, listener::updated);
    backlog = new Backlog(log);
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
    links.use(moved);
  }

  /** The same for the cluster's nodes. */
  public void recall(ToAgent.Nodes nodes) {
    links.search.use(nodes);
  }

  /** Starts to call the replicas after the delay. */
  public void connect(long delayMs) {
    starter.ringWithin(delayMs);
  }

  /** Brings the next pong forward. */
  public void askTime() {
    ReplicaLink link = promptLink();
    if (link != null && !link.detector.awaitsPong()) {
      link.ping();
      review();
    }
  }

  /**
   * In a crowd each event is a frame, so on a radio two streams are often stalled together. The
   * agent then opens a link to every replica.
   */
  public void setInCrowd(boolean inCrowd) {
    links.wantAll(inCrowd && roundTripMs() >= LONG_LINK_MS && paceMs() == 0);
  }

  /** How many links are open and answering. */
  public int linkCount() {
    return (int) links.open().stream().filter(link -> link.health().answers()).count();
  }

  /** How long routine events should gather, at least: as long as they would wait at the node. */
  public long paceMs() {
    ReplicaLink link = links.active();
    return link == null ? 0 : link.detector.lagMs();
  }

  /** The active link's, or 0 with none. */
  public long roundTripMs() {
    ReplicaLink link = links.active();
    return link == null ? 0 : link.detector.roundTripMs();
  }

  /** Whether some item has been neither acknowledged nor rejected for good. */
  public boolean awaitsAnswers() {
    return !unanswered.isEmpty();
  }

  /** Whether some item has not been given to any link. */
  public boolean hasBacklog() {
    return !backlog.waiting.isEmpty();
  }

  /** Notes an event's urgency, which decides its turn if it ends up in the backlog. */
  public void flag(long seq, Urgency urgency) {
    backlog.flag(seq, urgency);
  }

  /**
   * Takes new items, which must be synced and signed.
   *
   * @param live false for the past, which takes the replay lane and is not timed
   */
  public void send(EntryRanges items, boolean urgent, boolean live) {
    long nowMs = Alarm.nowMs(loop);
    unanswered.addAll(items);
    backlog.waiting.addAll(items);
    if (live) {
      ageLive(nowMs);
      newerLive.addAll(items);
      lastUrgentSeq = urgent ? Math.max(lastUrgentSeq, items.events().max()) : lastUrgentSeq;
    }
    ReplicaLink active = links.active();
    if (active == null) {
      return;
    }
    if (live && urgent) {
      sendUrgent(active, items, nowMs);
    } else {
      transmit(active, items, live ? Lane.LIVE : Lane.REPLAY, false, nowMs);
      noteRoutine(active, live ? items : null, nowMs);
    }
    if (hasBacklog()) {
      review();
    } else {
      alarm.ringBy(active.detector.nextChangeMs(nowMs));
    }
  }

  public void close() {
    running = false;
    starter.stop();
    missionUpdate.close();
    alarm.stop();
    links.close();
  }

  private void sendUrgent(ReplicaLink active, EntryRanges items, long nowMs) {
    ReplicaLink prompt = promptLink();
    if (prompt == null || prompt.equals(active)) {
      transmit(active, items, Lane.LIVE, true, nowMs);
      copyToOthers(active, nowMs);
      return;
    }
    // Across a gap they would prove less, and the frame before may not have been read yet.
    EntryRanges joined =
        nowMs - routineSentMs < Timings.ROUTINE_DURABLE_MS
            ? latestRoutine.sharedWith(unanswered)
            : EntryRanges.none();
    latestRoutine = EntryRanges.none();
    joined.addAll(items);
    joined.removeAll(prompt.outstanding);
    transmit(prompt, joined, Lane.LIVE, true, nowMs);
    alarm.ringBy(prompt.detector.nextChangeMs(nowMs));
  }

  private void noteRoutine(ReplicaLink active, @Nullable EntryRanges live, long nowMs) {
    if (live != null) {
      if (nowMs - routineSentMs < Timings.ROUTINE_DURABLE_MS) {
        live.addAll(latestRoutine.sharedWith(unanswered));
      }
      latestRoutine = live;
      routineSentMs = nowMs;
    }
    if (!active.isPolled() || live == null) {
      choosePolling();
    }
  }

  /** The link whose node reads it at once. */
  private @Nullable ReplicaLink promptLink() {
    ReplicaLink active = links.active();
    ReplicaLink standby = active != null && active.isPolled() ? links.standby() : null;
    return standby == null ? active : standby;
  }

  /**
   * A node reads many links for far less on its tick. The active link can wait for that while the
   * standby is as good a way for urgent frames, and no backlog waits for credit.
   */
  private void choosePolling() {
    ReplicaLink active = links.active();
    ReplicaLink standby = links.standby();
    boolean allowed =
        active != null
            && standby != null
            && active.health().answers()
            && standby.health() == Health.GOOD
            && standby.detector.roundTripMs() < LONG_LINK_MS
            && !hasBacklog()
            && !active.owesReplay();
    for (ReplicaLink link : links.open()) {
      link.allowPolling(allowed && link.equals(active));
    }
  }

  /** On a radio, a lost packet stalls its stream for 200 ms and more, but seldom all streams. */
  private void copyToOthers(ReplicaLink active, long nowMs) {
    for (ReplicaLink other : links.open()) {
      // A long link that is suspect has most likely lost a packet on the way back.
      if (!other.equals(active)
          && other.health() != Health.FAILED
          && other.detector.lagMs() == 0
          && (other.detector.roundTripMs() >= LONG_LINK_MS
              || active.health().isWorseThan(other.health()))) {
        copyLive(other, nowMs);
        alarm.ringBy(other.detector.nextChangeMs(nowMs));
      }
    }
  }

  /** Sends the unanswered live items that the link does not have, in as few frames as can be. */
  private void copyLive(ReplicaLink link, long nowMs) {
    ageLive(nowMs);
    EntryRanges live = olderLive.sharedWith(unanswered);
    live.addAll(newerLive.sharedWith(unanswered));
    live.removeAll(link.outstanding);
    transmit(link, live, Lane.LIVE, live.events().contains(lastUrgentSeq), nowMs);
  }

  private void ageLive(long nowMs) {
    long period = Math.floorDiv(nowMs, LIVE_FOR_MS);
    if (period != livePeriod) {
      olderLive = period == livePeriod + 1 ? newerLive : EntryRanges.none();
      newerLive = EntryRanges.none();
      livePeriod = period;
    }
  }

  /** Sends what the link has credit for, and takes that out of the backlog. */
  private void transmit(
      ReplicaLink link, EntryRanges items, Lane lane, boolean urgent, long nowMs) {
    if (link.gate.holding()) {
      return;
    }
    RangeSet events = items.events();
    for (long seq = events.nextPresent(0); seq != Long.MAX_VALUE && link.hasCredit(lane); ) {
      EventBatch batch = log.read(seq, events.nextAbsent(seq) - 1, MAX_LIVE_FRAME_BYTES);
      link.send(new FromAgent.Events(lane, urgent, batch), nowMs);
      backlog.waiting.events().remove(seq, batch.lastSeq());
      seq = events.nextPresent(batch.lastSeq() + 1);
    }
    RangeSet windows = items.windows();
    if (!windows.isEmpty() && windows.size() <= MAX_LIVE_MARKERS && link.hasCredit(lane)) {
      List<Marker> markers =
          log.markers().subMap(windows.first(0), true, windows.max(), true).values().stream()
              .filter(marker -> windows.contains(marker.window()))
              .toList();
      link.send(new FromAgent.Markers(lane, urgent, markers), nowMs);
      backlog.waiting.windows().removeAll(windows);
    }
  }

  /** Does whatever is due, and sets the alarm for what comes next. */
  private void review() {
    if (!running) {
      return;
    }
    long nowMs = Alarm.nowMs(loop);
    links.choose(nowMs);
    choosePolling();
    ReplicaLink active = links.active();
    if (active != null && active.health().answers() && isLiveWorseOffThanOn(active)) {
      copyLive(active, nowMs);
    }
    if (active != null && hasBacklog() && !active.detector.awaitsPong()) {
      backlog.sendBurst(active, presentMs.getAsLong() - recentMs, nowMs);
    }
    followHints();
    long nextMs = links.tend(nowMs);
    if (active != null && hasBacklog() && active.gate.holding()) {
      nextMs = Math.min(nextMs, nowMs + GATE_POLL_MS);
    }
    alarm.ringBy(Math.min(nextMs, nowMs + Timings.AGENT_HEARTBEAT_MS));
  }

  /** Whether live items may wait on no link, or on one that is less healthy than this. */
  private boolean isLiveWorseOffThanOn(ReplicaLink active) {
    for (ReplicaLink other : links.open()) {
      if (other.health().isWorseThan(active.health()) && !other.outstanding.isEmpty()) {
        return true;
      }
    }
    return hasBacklog();
  }

  /** Any replica may hint, so that a hint gets past a lost packet or a node that is failing. */
  private void followHints() {
    long hinted = 0;
    for (ReplicaLink link : links.open()) {
      hinted |= link.health() == Health.FAILED ? 0 : link.hotRules();
    }
    if (hinted != hotRules) {
      hotRules = hinted;
      listener.hinted(hinted);
    }
  }

  /** Puts those of the items back in the backlog that are unanswered, and that no open link has. */
  private void requeue(EntryRanges items) {
    EntryRanges lost = items.sharedWith(unanswered);
    links.open().forEach(link -> lost.removeAll(link.outstanding));
    backlog.waiting.addAll(lost);
  }

  private void settle(EntryRanges items) {
    unanswered.removeAll(items);
    backlog.waiting.removeAll(items);
    backlog.acknowledged(items.events());
  }

  private final class Answers implements ReplicaLinks.Listener {
    @Override
    public void heard(ReplicaLink link, ToAgent message) {
      switch (message) {
        case ToAgent.Ack ack -> {
          acknowledge(new EntryRanges(ack.events(), ack.windows()));
          if (link.health() == Health.GOOD && link.equals(links.active()) && !hasBacklog()) {
            alarm.ringBy(link.detector.nextChangeMs(Alarm.nowMs(loop)));
            return;
          }
        }
        case ToAgent.Reject reject -> reject(reject);
        case ToAgent.Refused refusal -> listener.refused(link.node, refusal);
        case ToAgent.Nudge nudge -> accuse(nudge.node());
        case ToAgent.Moved moved -> missionUpdate.announced(moved.placementVersion());
        case ToAgent.Nodes nodes -> {
          if (links.search.follow(nodes)) {
            listener.nodesChanged(nodes);
          }
        }
        case ToAgent.Page page -> missionUpdate.heard(link.node, page);
        case ToAgent.Pong pong -> {
          if (pong.clusterMs() != ToAgent.Pong.NO_TIME) {
            listener.timed(pong.clusterMs(), link.lastRoundTripMs());
          }
        }
        case ToAgent.Welcome _, ToAgent.Hint _, ToAgent.Pace _ -> {}
      }
      review();
    }

    @Override
    public void moved(ToAgent.Moved moved) {
      listener.moved(moved);
      loop.execute(Uplink.this::review);
    }

    @Override
    public void lost(ReplicaLink link) {
      requeue(link.outstanding);
      loop.execute(Uplink.this::review);
    }

    private void accuse(int node) {
      ReplicaLink accused = links.linkTo(node);
      if (accused != null) {
        accused.detector.onAccused();
      }
    }

    private void acknowledge(EntryRanges named) {
      EntryRanges items = named.sharedWith(unanswered);
      if (!items.isEmpty()) {
        settle(items);
        log.acknowledge(items.events(), items.windows());
        listener.acknowledged(items);
      }
    }

    private void reject(ToAgent.Reject reject) {
      EntryRanges items = new EntryRanges(reject.events(), reject.windows()).sharedWith(unanswered);
      if (reject.cause() == ToAgent.Reject.Cause.FUTURE_DATED) {
        requeue(items);
      } else if (!items.isEmpty()) {
        settle(items);
        listener.rejected(reject.cause(), items);
      }
    }
  }
}
