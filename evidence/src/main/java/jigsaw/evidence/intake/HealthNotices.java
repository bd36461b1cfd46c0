package jigsaw.evidence.intake;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.ToAgent;

/**
 * Tells agents what they could find out only slowly: that this replica is behind, or that another
 * has fallen silent. Most notices ride with an acknowledgement or a pong.
 */
final class HealthNotices {
  final IntakeMeter meter = new IntakeMeter();

  private final StripeContext stripe;
  private final Replicas replicas;
  private final BiConsumer<SquadReplica, Consumer<Session>> eachSession;

  /** By node, when it was last named. */
  private final Map<Integer, Long> accusedMs = new HashMap<>();

  /**
   * When it was last cut off. Its peers then return one by one, and the later one is not silent.
   */
  private long outOfTouchMs = Long.MIN_VALUE / 2;

  private ToAgent.Pace pace = ToAgent.Pace.KEEPING_UP;
  private long lastTickMs = Long.MAX_VALUE / 2;

  HealthNotices(
      StripeContext stripe,
      Replicas replicas,
      BiConsumer<SquadReplica, Consumer<Session>> eachSession) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.eachSession = eachSession;
  }

  ToAgent.Pace pace() {
    return pace;
  }

  void tick(long nowMs, long unreadMs) {
    long sinceTickMs = Math.max(0, nowMs - lastTickMs);
    lastTickMs = nowMs;
    meter.tick(nowMs, Math.max(sinceTickMs, unreadMs));
    stripe.count(Counters.Name.BEHIND_MS, meter.lagMs() > 0 ? sinceTickMs : 0);
    boolean cutOff = true;
    boolean anyPrompt = false;
    boolean anySilent = false;
    for (SquadReplica squad : replicas.squads()) {
      for (Peer peer : squad.peers()) {
        cutOff &= peer.staysSilent();
        anyPrompt |= peer.isPrompt();
        anySilent |= peer.isSilent();
      }
    }
    follow(cutOff);
    outOfTouchMs = cutOff ? nowMs : outOfTouchMs;
    // Measured against another peer, so that a node that is cut off names nobody.
    if (anySilent && anyPrompt && meter.lagMs() <= Timings.LEAST_LAG_MS) {
      for (SquadReplica squad : replicas.squads()) {
        for (Peer peer : squad.peers()) {
          if (peer.isSilent() && peer.lastHeardMs() > outOfTouchMs) {
            accuse(peer, nowMs);
          }
        }
      }
    }
  }

  private void follow(boolean cutOff) {
    if (pace.lagMs() == meter.lagMs() && pace.cutOff() == cutOff) {
      return;
    }
    // Agents act on the first two steps up, and on the last step down.
    boolean rose = meter.lagMs() > pace.lagMs() && pace.lagMs() <= Timings.LEAST_LAG_MS;
    boolean turned = rose || meter.lagMs() == 0 || pace.cutOff() != cutOff;
    pace = new ToAgent.Pace(meter.lagMs(), cutOff);
    if (turned) {
      replicas.squads().forEach(squad -> tell(squad, Session::tellPaceIfAwaited));
    }
  }

  /** Names a peer once for each silence, and not while the agents that left it are still away. */
  private void accuse(Peer peer, long nowMs) {
    long lastMs = accusedMs.getOrDefault(peer.node, Long.MIN_VALUE / 2);
    if (peer.lastHeardMs() <= lastMs || nowMs - lastMs < Timings.ACCUSE_AGAIN_MS) {
      return;
    }
    accusedMs.put(peer.node, nowMs);
    stripe.count(Counters.Name.SUSPICIONS, 1);
    for (SquadReplica squad : replicas.squads()) {
      if (squad.peers().contains(peer)) {
        tell(squad, session -> nudge(session, peer, nowMs));
      }
    }
  }

  /**
   * A process that dies closes its agents' links too. Telling them all once more would take a tenth
   * of this stripe's time, just when it takes over.
   */
  private static void nudge(Session session, Peer peer, long nowMs) {
    if (!peer.isUnreachable()) {
      session.nudgeIfStandby(peer.node, nowMs);
    }
  }

  /** Gives the squad's sessions the notice, in a later slice. */
  void tell(SquadReplica squad, Consumer<Session> notice) {
    stripe
        .scheduler()
        .defer(
            Scheduler.Queue.ANSWERS,
            () -> {
              eachSession.accept(squad, notice);
              return squad.agents().size() * Scheduler.FRAME_EVENTS;
            });
  }
}
