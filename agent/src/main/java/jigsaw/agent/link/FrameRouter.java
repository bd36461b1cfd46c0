package jigsaw.agent.link;

import java.util.List;
import jigsaw.agent.link.FailureDetector.Health;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the links for new items. Routine ones take the active link. Urgent ones take whichever
 * link is read at once, and on a radio all of them. None is sent twice on one link.
 */
final class FrameRouter {
  /** From this round trip on, waiting to find that an urgent frame was lost takes too long. */
  static final long LONG_LINK_MS = 20;

  /**
   * From this round trip on, a piece that waited for a hint could leave later than the 250 ms after
   * which it would have left unasked.
   */
  private static final long SLOWEST_EASED_MS = 150;

  /** What was sent live stays live for one to two times this. */
  private static final long LIVE_FOR_MS = 2000;

  private static final int MAX_LIVE_FRAME_BYTES = 8 << 10;

  private static final int MAX_LIVE_MARKERS = 64;

  /** A quick link carries this much in a few milliseconds. A radio may be much slower. */
  private static final int SHORT_BYTES = 4 << 10;

  private final ReplicaLinks links;
  private final SpooledLog log;
  private final Backlog backlog;
  private final EntryRanges unanswered;
  private final Alarm alarm;

  /** The items that went live in this period of {@link #LIVE_FOR_MS}, and in the last. */
  private EntryRanges newerLive = EntryRanges.none();

  private EntryRanges olderLive = EntryRanges.none();

  /** Those of the period before. A node's lag can hide its failure for that much longer. */
  private EntryRanges oldestLive = EntryRanges.none();

  private long livePeriod;

  private long lastUrgentSeq;

  /** The live items that went last and were not urgent, and when. */
  private EntryRanges latestRoutine = EntryRanges.none();

  private long routineSentMs = -FailureDetector.NEVER;
  private boolean hinted;

  /** What a broken link has left unanswered, while that waits for the agent's next frame. */
  private EntryRanges putOff = EntryRanges.none();

  private long putOffUntilMs = Long.MIN_VALUE;

  /** {@code alarm} is set for when a link that was used may become overdue. */
  FrameRouter(
      ReplicaLinks links, SpooledLog log, Backlog backlog, EntryRanges unanswered, Alarm alarm) {
    this.links = links;
    this.log = log;
    this.backlog = backlog;
    this.unanswered = unanswered;
    this.alarm = alarm;
  }

  /** Takes new items, which are in the backlog until some link has had credit for them. */
  void send(EntryRanges items, boolean urgent, boolean live, long nowMs) {
    if (live) {
      ageLive(nowMs);
      newerLive.addAll(items);
      lastUrgentSeq = urgent ? Math.max(lastUrgentSeq, items.events().max()) : lastUrgentSeq;
    }
    ReplicaLink active = links.active();
    if (active == null) {
      return;
    }
    if (live && !putOff.isEmpty()) {
      // Only consecutive events prove a stay, so the earlier ones go first.
      items.addAll(takePutOff());
    }
    if (live && urgent) {
      sendUrgent(active, items, nowMs);
    } else {
      transmit(active, items, live ? Lane.LIVE : Lane.REPLAY, false, nowMs);
      noteRoutine(active, live ? items : null, nowMs);
    }
  }

  /**
   * An open link has ended, and its items are back in the backlog. If its node was keeping up, the
   * other replicas have nearly all of them, since only their acknowledgement was being held. A
   * third of a fleet that sent them again at once would delay the frames that do matter. So unless
   * they are urgent or asked for, they go with the next frame, and pieces within a tick.
   */
  void onLost(ReplicaLink link, EntryRanges requeued, long nowMs) {
    EntryRanges _ = takePutOff();
    ReplicaLink next = links.standby();
    if (link.health() == Health.GOOD
        && !link.owesReplay()
        && next != null
        && next.health() == Health.GOOD
        && !hinted
        && !backlog.hasUrgent()
        && !requeued.isEmpty()
        && requeued.containsAll(backlog.waiting)) {
      putOff = requeued;
      putOffUntilMs = nowMs + (backlog.hasPieces() ? Timings.STRIPE_TICK_MS : Timings.ACK_HOLD_MS);
    }
  }

  /** Sends what {@link #onLost} has put off if that is due, and returns when the backlog may go. */
  long resendIfDue(ReplicaLink active, long nowMs) {
    if (!putOff.isEmpty() && nowMs >= putOffUntilMs) {
      transmit(active, takePutOff(), Lane.LIVE, hinted, nowMs);
    }
    return putOffUntilMs;
  }

  private EntryRanges takePutOff() {
    EntryRanges items = putOff.sharedWith(backlog.waiting);
    putOff = EntryRanges.none();
    putOffUntilMs = Long.MIN_VALUE;
    return items;
  }

  boolean isOnLongLink() {
    ReplicaLink active = links.active();
    return active != null && active.detector.roundTripMs() >= LONG_LINK_MS;
  }

  /**
   * The rules whose pieces may wait for a hint. One slow pong shows a busy node and no slow link,
   * so the quickest link counts.
   */
  long easedRules() {
    ReplicaLink active = links.active();
    return active != null && active.health().answers() && hasLinkUnder(SLOWEST_EASED_MS)
        ? active.easedRules()
        : 0;
  }

  boolean hasLinkUnder(long roundTripMs) {
    for (ReplicaLink link : links.open()) {
      if (link.detector.roundTripMs() < roundTripMs) {
        return true;
      }
    }
    return false;
  }

  private void sendUrgent(ReplicaLink active, EntryRanges items, long nowMs) {
    ReplicaLink prompt = promptLink();
    if (prompt == null || prompt.equals(active)) {
      transmit(active, items, Lane.LIVE, true, nowMs);
      copyToOthers(active, nowMs);
      return;
    }
    if (hinted) {
      hurryLatestRoutine(nowMs);
    }
    transmit(prompt, items, Lane.LIVE, true, nowMs);
    alarm.ringBy(prompt.detector.nextChangeMs(nowMs));
  }

  /** Takes the hint that holds now, and the one before it. */
  void onHint(ToAgent.Hint hint, ToAgent.Hint before, long nowMs) {
    hinted = !hint.isNone();
    if (!before.union(hint).equals(before)) {
      hurryLatestRoutine(nowMs);
    }
  }

  /** In a hot place the last routine frame may hold a piece, and still be waiting for a tick. */
  private void hurryLatestRoutine(long nowMs) {
    ReplicaLink prompt = promptLink();
    if (prompt != null && nowMs - routineSentMs < Timings.ROUTINE_DURABLE_MS) {
      EntryRanges recent = latestRoutine.sharedWith(unanswered);
      recent.removeAll(prompt.outstanding);
      transmit(prompt, recent, Lane.LIVE, true, nowMs);
      alarm.ringBy(prompt.detector.nextChangeMs(nowMs));
    }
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
      choosePolling(nowMs);
    }
  }

  /** The link whose node reads it at once. */
  @Nullable ReplicaLink promptLink() {
    ReplicaLink active = links.active();
    ReplicaLink standby = active != null && active.isPolled() ? links.standby() : null;
    return standby == null ? active : standby;
  }

  /**
   * A node reads many links for far less on its tick. The active link can wait for that while the
   * standby is as good a way for urgent frames, and no backlog waits for credit. A node that has
   * just come back answers well before it keeps up, and the agent has a reason to be away from
   * home.
   */
  void choosePolling(long nowMs) {
    ReplicaLink active = links.active();
    ReplicaLink standby = links.standby();
    boolean allowed =
        active != null
            && standby != null
            && active.health().answers()
            && nowMs - standby.goodSinceMs() >= Timings.STANDBY_TRIAL_MS
            && !standby.equals(links.home())
            && standby.detector.roundTripMs() < LONG_LINK_MS
            && backlog.waiting.isEmpty()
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
  void copyLive(ReplicaLink link, long nowMs) {
    ageLive(nowMs);
    EntryRanges live = olderLive.sharedWith(unanswered);
    live.addAll(newerLive.sharedWith(unanswered));
    for (ReplicaLink other : links.open()) {
      if (other.detector.lagMs() > 0 && !other.health().answers()) {
        live.addAll(oldestLive.sharedWith(other.outstanding).sharedWith(unanswered));
      }
    }
    live.removeAll(link.outstanding);
    transmit(link, live, Lane.LIVE, live.events().contains(lastUrgentSeq), nowMs);
  }

  /**
   * After a short outage, sends all that waits as live frames. In order and in one piece it costs
   * the node least: what arrives ahead of its turn is read and hashed a second time.
   */
  void sendIfShort(ReplicaLink link, long presentMs, long windowMs, long nowMs) {
    int mostBytes = links.leastRoundTripMs() < LONG_LINK_MS ? SHORT_BYTES : SHORT_BYTES / 4;
    if (link.hasCredit(Lane.LIVE)
        && !link.gate.hasEverHeld()
        && !link.owesReplay()
        && backlog.isShort(presentMs, windowMs, mostBytes)) {
      EntryRanges all = backlog.waiting.sharedWith(unanswered);
      // Its pieces are late already. But urgent frames gain nothing at a node that is behind.
      boolean urgent = backlog.hasUrgent() || (backlog.hasPieces() && link.detector.lagMs() == 0);
      // Like all live items, these are copied to a healthier link if this one is late with them.
      ageLive(nowMs);
      newerLive.addAll(all);
      transmit(link, all, Lane.LIVE, urgent, nowMs);
    }
  }

  private void ageLive(long nowMs) {
    long period = Math.floorDiv(nowMs, LIVE_FOR_MS);
    if (period != livePeriod) {
      oldestLive =
          period == livePeriod + 1
              ? olderLive
              : period == livePeriod + 2 ? newerLive : EntryRanges.none();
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
    for (long seq = events.nextPresent(0); log.isHeld(seq) && link.hasCredit(lane); ) {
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
      // Long lists of actions may not fit in one frame, and the backlog divides them.
      if (markers.stream().mapToInt(Backlog::bytesOf).sum() <= 2 * MAX_LIVE_FRAME_BYTES) {
        link.send(new FromAgent.Markers(lane, urgent, markers), nowMs);
        backlog.waiting.windows().removeAll(windows);
      }
    }
  }
}
