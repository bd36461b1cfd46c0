package jigsaw.evidence.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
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

  private static final long TURN_TICKS = Timings.TAKEOVER_TURN_MS / Timings.STRIPE_TICK_MS;
  private static final long RECONCILE_TICKS = Timings.RECONCILE_MS / Timings.STRIPE_TICK_MS;

  private final StripeContext stripe;
  private final Replicas replicas;
  private final Folds folds;
  private final Reports reports;
  private final PeerChannels channels;
  private final Map<Peer, PeerHealth> healths = new LinkedHashMap<>();
  private final ReturnPace returnPace = new ReturnPace();
  private final OwnHealth own;
  private boolean hasNews;

  public Roles(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Folds folds,
      Reports reports,
      PeerChannels channels) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.folds = folds;
    this.reports = reports;
    this.channels = channels;
    this.own = new OwnHealth(logs, reports, stripe.nowMs());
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
    hasNews |= own.tick(nowMs, presentLagMs);
    long quickestMs = quickestRoundTripMs();
    healths.forEach(
        (peer, health) -> {
          String trouble = health.tick(nowMs, own, quickestMs, reports.streams());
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

  private void standBy(SquadReplica squad) {
    Peer reporter = null;
    long patienceTicks = 0;
    for (Peer peer : squad.peers()) {
      PeerHealth health = healthOf(peer);
      if (!health.isHealthy()) {
        patienceTicks += isNoBetterThan(peer, squad) ? RECONCILE_TICKS : 0;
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

  /**
   * Whether a takeover would gain little, so that a peer in trouble gets time to recover. A replica
   * that has only just started, or is refilling, lacks evidence that the peer has. One that has no
   * other partner can make nothing durable without that peer, and would double its own work.
   */
  private boolean isNoBetterThan(Peer peer, SquadReplica squad) {
    long nowMs = stripe.nowMs();
    return peer.isHeard(nowMs)
        && healthOf(peer).servesWhole(squad.index)
        && (!squad.isWhole() || squad.partnersHeard(nowMs) < 2);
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
          && healthOf(peer).isHealthySince(stripe.nowMs() - Timings.PROBATION_MS)) {
        leaveTo(peer, squad);
      }
    } else if (squad.isPrimary() && squad.isWhole() && hasRoomForSquad()) {
      folds.startBesidePeer(squad);
      hasNews = true;
    }
  }

  private boolean hasRoomForSquad() {
    long ownSquads = replicas.squads().stream().filter(SquadReplica::isPrimary).count();
    return own.syncWaitMs() <= Timings.SLOW_SYNC_MS
        && returnPace.takes(stripe.nowMs(), Math.max(own.delayMs(), own.lagMs()), ownSquads);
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
    RangeSet silentShards = own.silentShards();
    for (Peer peer : healths.keySet()) {
      channels.send(
          peer,
          Priority.LIVE,
          new PeerMessage.Status(
              !peer.isSilent(),
              nowMs,
              healthOf(peer).lastSentMs(),
              own.syncWaitMs(),
              own.lagMs(),
              own.commitWaitMs(),
              own.stalledShards(),
              silentShards,
              active,
              incomplete));
    }
  }
}
