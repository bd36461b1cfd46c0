package jigsaw.evidence.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Whether this stripe can leave the reporting to one peer. A peer that is only busy is healthy, and
 * so is one whose trouble this stripe shares: taking over would add work and gain nothing.
 */
final class PeerHealth {
  static final long SLOW_SYNC_MS = 100;

  /** On top of twice this stripe's own longest wait. No lag adds to it. */
  private static final long SLOW_COMMIT_MS = 1500;

  private static final long PROBE_EVERY_MS = 250;

  /** On top of twice the quickest peer's round trip. */
  private static final long SLOW_ROUND_TRIP_MS = 1000;

  private static final long UNKNOWN_MS = Long.MAX_VALUE / 4;

  /** However much this stripe is held up, a dead peer must be found out. */
  private static final long MOST_ALLOWANCE_MS = 1000;

  /** Where either stripe is far behind, a takeover would put it further behind. */
  private static final long BEHIND_ALLOWANCE_MS = 2000;

  /**
   * Where this stripe is far behind, commits take seconds. The peer's lag says nothing here, since
   * one that a shard cannot hear falls behind.
   */
  private static final long BEHIND_STALL_MS = 20_000;

  /** How long a peer may take to make itself heard after this stripe has learned of it. */
  private static final int INTRODUCTION_TICKS = 120;

  /** A shard that the peer cannot get a report committed at. */
  private static final class Stall {
    final long heardMs;

    /** When this stripe saw one of its own later reports committed there. */
    long overtakenMs = Long.MAX_VALUE / 4;

    Stall(long heardMs) {
      this.heardMs = heardMs;
    }

    /** A slow shard answers in turn, and soon answers the peer too. */
    boolean isThePeersAlone(long nowMs, long allowanceMs) {
      return nowMs > overtakenMs && nowMs - overtakenMs >= overtakenMs - heardMs + allowanceMs;
    }
  }

  private final Peer peer;
  private final Map<Integer, Stall> stalls = new TreeMap<>();
  private PeerMessage.@Nullable Status status;
  private long statusMs;
  private long roundTripMs = UNKNOWN_MS;
  private long seenHeardMs;
  private long silentTicks = Peer.SILENT_TICKS - INTRODUCTION_TICKS;
  private boolean healthy = true;
  private long unhealthyMs = Long.MIN_VALUE / 2;

  PeerHealth(Peer peer) {
    this.peer = peer;
  }

  void onStatus(PeerMessage.Status next, long nowMs, List<ReportStream> streams) {
    status = next;
    statusMs = nowMs;
    roundTripMs =
        next.hearsYou() && next.echoedMs() != UNKNOWN_MS ? nowMs - next.echoedMs() : UNKNOWN_MS;
    RangeSet stalled = next.stalledShards();
    stalls.keySet().removeIf(shard -> !stalled.contains(shard));
    for (int shard = 0; shard < streams.size(); shard++) {
      if (next.commitWaitMs() > SLOW_COMMIT_MS / 2) {
        // A standby may have no reports of its own by which to tell how slow the shard is.
        streams.get(shard).probe(nowMs - PROBE_EVERY_MS);
      }
      if (stalled.contains(shard)) {
        streams.get(shard).probe(stalls.computeIfAbsent(shard, _ -> new Stall(nowMs)).heardMs);
      }
    }
  }

  /** Returns why the peer is unhealthy, if it has only now become so. */
  @Nullable String tick(
      long nowMs,
      long allowanceMs,
      long ownLagMs,
      long ownCommitWaitMs,
      long quickestRoundTripMs,
      List<ReportStream> streams) {
    boolean inTouch = peer.lastHeardMs() != seenHeardMs && status != null && status.hearsYou();
    seenHeardMs = peer.lastHeardMs();
    silentTicks = inTouch ? 0 : silentTicks + 1;
    long lagMs = Math.max(ownLagMs, status == null ? 0 : status.lagMs());
    long cappedMs =
        lagMs > Timings.LEAST_LAG_MS
            ? BEHIND_ALLOWANCE_MS
            : Math.min(allowanceMs, MOST_ALLOWANCE_MS);
    long stallAllowanceMs = ownLagMs > Timings.LEAST_LAG_MS ? BEHIND_STALL_MS : cappedMs;
    String trouble = null;
    if (peer.isUnreachable() && status != null && lagMs <= Timings.LEAST_LAG_MS) {
      // A process that dies closes its connections, so its silence need not be waited for.
      silentTicks = Math.max(silentTicks, Peer.SILENT_TICKS);
      trouble = "it is unreachable";
    } else if (silentTicks
        >= Peer.SILENT_TICKS + (healthy ? cappedMs / Timings.STRIPE_TICK_MS : 0)) {
      trouble = "it is out of touch";
    } else if (status != null && status.syncWaitMs() > SLOW_SYNC_MS + allowanceMs) {
      trouble = "its disk is slow or full";
    } else if (isOvertaken(ownCommitWaitMs, streams)) {
      trouble = "its reports take far longer than this node's";
    } else if (roundTripMs != UNKNOWN_MS
        && roundTripMs > SLOW_ROUND_TRIP_MS + 2 * quickestRoundTripMs + allowanceMs + cappedMs) {
      // It cannot know of the evidence that queues on its links, so it says nothing of any lag.
      trouble = "it hears this node far later than another does";
    }
    for (Map.Entry<Integer, Stall> entry : stalls.entrySet()) {
      Stall stall = entry.getValue();
      if (streams.get(entry.getKey()).hasCommittedSentFrom(stall.heardMs)) {
        stall.overtakenMs = Math.min(stall.overtakenMs, nowMs);
      }
      // A busy shard still speaks, so its silence to the peer alone is no matter of load.
      boolean cutOff =
          status != null
              && status.silentShards().contains(entry.getKey())
              && nowMs > stall.overtakenMs;
      if (trouble == null
          && (cutOff || stall.isThePeersAlone(nowMs, healthy ? stallAllowanceMs : 0))) {
        trouble = "a shard does not answer it";
      }
    }
    boolean wasHealthy = healthy;
    healthy = trouble == null;
    unhealthyMs = healthy ? unhealthyMs : nowMs;
    return wasHealthy ? trouble : null;
  }

  /**
   * Whether the shards commit this stripe's reports, and not the peer's earlier ones. A shard takes
   * them in order of arrival, so one that is only slow never does.
   */
  private boolean isOvertaken(long ownCommitWaitMs, List<ReportStream> streams) {
    if (status == null || status.commitWaitMs() <= SLOW_COMMIT_MS + 2 * ownCommitWaitMs) {
      return false;
    }
    long peerSentMs = statusMs - status.commitWaitMs();
    return streams.stream().allMatch(stream -> stream.hasCommittedSentFrom(peerSentMs));
  }

  /** What this stripe's next status echoes. */
  long lastSentMs() {
    return status == null ? UNKNOWN_MS : status.sentMs();
  }

  /** Of statuses, which queue with the live evidence. Huge for a peer that is out of touch. */
  long roundTripMs() {
    return silentTicks < Peer.SILENT_TICKS ? roundTripMs : UNKNOWN_MS;
  }

  boolean isHealthy() {
    return healthy;
  }

  boolean isHealthySince(long sinceMs) {
    return unhealthyMs < sinceMs;
  }

  /** A peer that has yet to introduce itself may be. */
  boolean isActiveFor(int squad) {
    return status == null || status.active().contains(squad);
  }

  boolean isWholeFor(int squad) {
    return status == null || !status.incomplete().contains(squad);
  }
}
