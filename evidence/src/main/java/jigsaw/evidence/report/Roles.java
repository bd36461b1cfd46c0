package jigsaw.evidence.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.RecentPeak;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.state.SquadReplica.Role;
import jigsaw.wire.Timings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for which squads this stripe is <i>active</i>, and so folds and reports, and for which it
 * stands by. Nobody is elected: each replica goes by what its peers say, and two that are active at
 * once only repeat each other. The placement's order ranks them, and its first is the primary.
 */
public final class Roles {
  private static final Logger LOG = LoggerFactory.getLogger(Roles.class);

  /** A standby leaves this long to each healthy one that ranks above it. */
  private static final int TURN_TICKS = 3;

  /** An active replica may take this long to reconcile, as all do after a start. */
  private static final int RECONCILE_TICKS = 40;

  /** How long a peer must have been healthy before a squad is left to it again. */
  private static final long PROBATION_MS = 5000;

  /** A busy loop or disk is held up for this long, and that says nothing of the peers' machines. */
  private static final long USUAL_DELAY_MS = 50;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Folds folds;
  private final Reports reports;
  private final PeerChannels channels;
  private final Map<Peer, PeerHealth> healths = new LinkedHashMap<>();
  private final ReturnPace returnPace = new ReturnPace();
  private final RecentPeak syncWaits = new RecentPeak(500);
  private final RecentPeak ownDelays = new RecentPeak(4000);
  private final RecentPeak lags = new RecentPeak(2000);
  private final RecentPeak commitWaits = new RecentPeak(2000);
  private long lagMs;
  private long commitWaitMs;
  private long peakCommitWaitMs;
  private long tickedMs;
  private long syncWaitMs;
  private long ownDelayMs;

  /**
   * Added to what a peer is allowed. Where this stripe is held up too, the cause is likely load,
   * and takeovers would only add to it.
   */
  private long allowanceMs;

  private RangeSet stalledShards = new RangeSet();
  private boolean hasNews;

  public Roles(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Folds folds,
      Reports reports,
      PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.folds = folds;
    this.reports = reports;
    this.channels = channels;
    this.tickedMs = stripe.nowMs();
  }

  /** Follows a change in the peers that the stripe has. */
  public void followPeers() {
    List<Peer> peers = channels.peers();
    healths.keySet().retainAll(peers);
    peers.forEach(this::healthOf);
  }

  private PeerHealth healthOf(Peer peer) {
    return healths.computeIfAbsent(peer, PeerHealth::new);
  }

  public void onStatus(Peer peer, PeerMessage.Status status) {
    healthOf(peer).onStatus(status, stripe.nowMs(), reports.streams());
  }

  /** With {@code heartbeat}, the peers get this stripe's status even if it has not changed. */
  public void tick(boolean heartbeat, long presentLagMs) {
    long nowMs = stripe.nowMs();
    examineSelf(nowMs, presentLagMs);
    long quickestMs = quickestRoundTripMs();
    healths.forEach(
        (peer, health) -> {
          String trouble =
              health.tick(
                  nowMs, allowanceMs, lagMs, peakCommitWaitMs, quickestMs, reports.streams());
          if (trouble != null) {
            LOG.info(
                "{} is not relied on to report, as {}", stripe.peers().nameOf(peer.node), trouble);
          }
        });
    for (SquadReplica squad : replicas.squads()) {
      if (squad.role() == Role.STANDBY) {
        standBy(squad);
      } else if (squad.role() == Role.LOADING) {
        reconsider(squad);
      }
    }
    if (heartbeat || hasNews) {
      sendStatus(nowMs);
    }
  }

  private long quickestRoundTripMs() {
    long quickestMs = Long.MAX_VALUE;
    for (PeerHealth health : healths.values()) {
      quickestMs = Math.min(quickestMs, health.roundTripMs());
    }
    return quickestMs;
  }

  private void examineSelf(long nowMs, long presentLagMs) {
    long lateMs = Math.max(0, nowMs - tickedMs - Timings.STRIPE_TICK_MS);
    tickedMs = nowMs;
    long waitMs = logs.syncWaitMs();
    ownDelayMs = ownDelays.add(nowMs, Math.max(lateMs, waitMs));
    allowanceMs = 2 * Math.max(0, ownDelayMs - USUAL_DELAY_MS);
    lagMs = lags.add(nowMs, presentLagMs);
    long oldestMs = 0;
    for (ReportStream stream : reports.streams()) {
      oldestMs = Math.max(oldestMs, stream.commitWaitMs());
    }
    peakCommitWaitMs = commitWaits.add(nowMs, oldestMs);
    // An acknowledgement may have come while the loop was away.
    commitWaitMs = Math.max(0, oldestMs - lateMs);
    // A sync may have ended while the loop was away.
    long peakMs = syncWaits.add(nowMs, logs.isFull() ? Integer.MAX_VALUE : waitMs - lateMs);
    RangeSet stalled = reports.stalledShards();
    hasNews |=
        peakMs > Math.max(syncWaitMs, PeerHealth.SLOW_SYNC_MS) || !stalled.equals(stalledShards);
    syncWaitMs = peakMs;
    stalledShards = stalled;
  }

  private void standBy(SquadReplica squad) {
    Peer reporter = null;
    int patienceTicks = 0;
    for (Peer peer : squad.peers()) {
      PeerHealth health = healthOf(peer);
      if (!health.isHealthy()) {
        continue;
      }
      if (health.isActiveFor(squad.index)) {
        if (health.isWholeFor(squad.index) || !squad.isWhole()) {
          squad.leaveTo(peer);
          return;
        }
        reporter = peer;
      } else if (squad.isOutrankedBy(peer)) {
        patienceTicks += TURN_TICKS;
      }
    }
    if (squad.noteUnserved() >= patienceTicks + (reporter == null ? 0 : RECONCILE_TICKS)) {
      activate(squad);
    }
  }

  /** A takeover that has not reached this squad is called off, if the peer was only held up. */
  private void reconsider(SquadReplica squad) {
    for (Peer peer : squad.peers()) {
      if (healthOf(peer).isHealthy() && isBetterAndActive(peer, squad)) {
        leaveTo(peer, squad);
      }
    }
  }

  private boolean isBetterAndActive(Peer peer, SquadReplica squad) {
    PeerHealth health = healthOf(peer);
    boolean whole = health.isWholeFor(squad.index);
    return health.isActiveFor(squad.index)
        && (whole == squad.isWhole() ? squad.isOutrankedBy(peer) : whole);
  }

  private void leaveTo(Peer peer, SquadReplica squad) {
    folds.stop(squad);
    squad.leaveTo(peer);
    hasNews = true;
  }

  /** A squad changes hands without a fault only here, when there is least to fold again. */
  public void onSnapshot(Peer peer, FoldSnapshot snapshot) {
    SquadReplica squad = replicas.squad(snapshot.squad());
    if (squad == null || !squad.snapshots.keepIfLater(snapshot)) {
      return;
    }
    if (squad.isActive()) {
      if (isBetterAndActive(peer, squad)
          && healthOf(peer).isHealthySince(stripe.nowMs() - PROBATION_MS)) {
        leaveTo(peer, squad);
      }
    } else if (squad.isPrimary() && squad.isWhole() && hasRoomForSquad()) {
      folds.startBesidePeer(squad);
      hasNews = true;
    }
  }

  private boolean hasRoomForSquad() {
    long own = replicas.squads().stream().filter(SquadReplica::isPrimary).count();
    return syncWaitMs <= PeerHealth.SLOW_SYNC_MS
        && returnPace.takes(stripe.nowMs(), Math.max(ownDelayMs, lagMs), own);
  }

  private void activate(SquadReplica squad) {
    stripe.count(Counters.Name.TAKEOVERS, squad.isPrimary() ? 0 : 1);
    folds.start(squad);
    hasNews = true;
  }

  private void sendStatus(long nowMs) {
    hasNews = false;
    RangeSet active = new RangeSet();
    RangeSet incomplete = new RangeSet();
    for (SquadReplica squad : replicas.squads()) {
      if (squad.isActive()) {
        active.add(squad.index, squad.index);
      }
      if (!squad.isWhole()) {
        incomplete.add(squad.index, squad.index);
      }
    }
    RangeSet silentShards = new RangeSet();
    for (int shard = 0; shard < reports.streams().size(); shard++) {
      if (reports.streams().get(shard).isCutOff()) {
        silentShards.add(shard, shard);
      }
    }
    for (Peer peer : healths.keySet()) {
      channels.send(
          peer,
          Priority.LIVE,
          new PeerMessage.Status(
              !peer.isSilent(),
              nowMs,
              healthOf(peer).lastSentMs(),
              syncWaitMs,
              lagMs,
              commitWaitMs,
              stalledShards,
              silentShards,
              active,
              incomplete));
    }
  }
}
