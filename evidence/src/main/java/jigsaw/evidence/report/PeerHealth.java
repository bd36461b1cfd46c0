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
  private static final long PROBE_EVERY_MS = 250;
  private static final long UNKNOWN_MS = Long.MAX_VALUE / 4;
  private static final long INTRODUCTION_TICKS = Timings.INTRODUCTION_MS / Timings.STRIPE_TICK_MS;

  /** A shard that the peer cannot get a report committed at. */
  private static final class Stall {
    final long heardMs;

    /** When this stripe saw one of its own later reports committed there. */
    long overtakenMs = Long.MAX_VALUE / 4;

    Stall(long heardMs) {
      this.heardMs = heardMs;
    }

    void follow(ReportStream own, long nowMs) {
      if (own.hasCommittedSentFrom(heardMs)) {
        overtakenMs = Math.min(overtakenMs, nowMs);
      }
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
      if (next.commitWaitMs() > Timings.SLOW_COMMIT_MS / 2) {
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
      long nowMs, OwnHealth own, long quickestRoundTripMs, List<ReportStream> streams) {
    boolean inTouch = peer.lastHeardMs() != seenHeardMs && status != null && status.hearsYou();
    seenHeardMs = peer.lastHeardMs();
    silentTicks = inTouch ? 0 : silentTicks + 1;
    if (isGone(own)) {
      silentTicks = Math.max(silentTicks, Peer.SILENT_TICKS);
    }
    stalls.forEach((shard, stall) -> stall.follow(streams.get(shard), nowMs));
    String trouble = trouble(nowMs, own, quickestRoundTripMs, streams);
    boolean wasHealthy = healthy;
    healthy = trouble == null;
    unhealthyMs = healthy ? unhealthyMs : nowMs;
    return wasHealthy ? trouble : null;
  }

  /** These are all the reasons for which a squad is taken over. */
  private @Nullable String trouble(
      long nowMs, OwnHealth own, long quickestRoundTripMs, List<ReportStream> streams) {
    if (isGone(own)) {
      return "it is unreachable";
    }
    long graceMs = graceMs(own);
    if (silentTicks >= Peer.SILENT_TICKS + (healthy ? graceMs / Timings.STRIPE_TICK_MS : 0)) {
      return "it is out of touch";
    }
    if (status == null) {
      return null;
    }
    // A slow disk puts the peer behind, so only this stripe's own lag earns it more time.
    long behindMs = own.isFarBehind() ? Timings.BEHIND_GRACE_MS : 0;
    if (status.syncWaitMs() > Timings.SLOW_SYNC_MS + Math.max(own.allowanceMs(), behindMs)) {
      return "its disk is slow or full";
    }
    if (isOvertaken(status, own, streams)) {
      return "its reports take %d ms, and this node's %d"
          .formatted(status.commitWaitMs(), own.peakCommitWaitMs());
    }
    // It cannot know of the evidence that queues on its links, so it says nothing of any lag.
    if (roundTripMs != UNKNOWN_MS
        && roundTripMs
            > Timings.SLOW_ROUND_TRIP_MS + 2 * quickestRoundTripMs + own.allowanceMs() + graceMs) {
      return "it hears this node far later than another does";
    }
    return isStalledAlone(status, nowMs, own) ? "a shard does not answer it" : null;
  }

  /** A process that dies closes its connections, so its silence need not be waited for. */
  private boolean isGone(OwnHealth own) {
    return peer.isUnreachable() && status != null && !isEitherFarBehind(own);
  }

  private boolean isEitherFarBehind(OwnHealth own) {
    return own.isFarBehind() || (status != null && status.lagMs() > Timings.LEAST_LAG_MS);
  }

  /** How much longer than usual the peer may be silent or slow, for the load on either side. */
  private long graceMs(OwnHealth own) {
    return isEitherFarBehind(own)
        ? Timings.BEHIND_GRACE_MS
        : Math.min(own.allowanceMs(), Timings.MOST_GRACE_MS);
  }

  /**
   * Whether the shards commit this stripe's reports, and not the peer's earlier ones. A shard takes
   * them in order of arrival, so one that is only slow never does.
   */
  private boolean isOvertaken(PeerMessage.Status told, OwnHealth own, List<ReportStream> streams) {
    if (told.commitWaitMs() <= Timings.SLOW_COMMIT_MS + 2 * own.peakCommitWaitMs()) {
      return false;
    }
    long peerSentMs = statusMs - told.commitWaitMs();
    return streams.stream().allMatch(stream -> stream.hasCommittedSentFrom(peerSentMs));
  }

  /** The peer's lag earns it no time here, since one that a shard cannot hear falls behind. */
  private boolean isStalledAlone(PeerMessage.Status told, long nowMs, OwnHealth own) {
    long allowedMs = own.isFarBehind() ? Timings.BEHIND_STALL_MS : graceMs(own);
    for (Map.Entry<Integer, Stall> entry : stalls.entrySet()) {
      Stall stall = entry.getValue();
      // A busy shard still speaks, so its silence to the peer alone is no matter of load.
      boolean cutOff = told.silentShards().contains(entry.getKey()) && nowMs > stall.overtakenMs;
      if (cutOff || stall.isThePeersAlone(nowMs, healthy ? allowedMs : 0)) {
        return true;
      }
    }
    return false;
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

  /** Whether it has said that it folds the squad, and holds all of its past. */
  boolean servesWhole(int squad) {
    return status != null && isActiveFor(squad) && isWholeFor(squad);
  }

  boolean isWholeFor(int squad) {
    return status == null || !status.incomplete().contains(squad);
  }
}
