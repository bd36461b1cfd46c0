package jigsaw.evidence.repair;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.wire.Timings;

/**
 * Tells peers what is durable here, and notices what is durable there and stays missing here. A
 * slow sweep sends every summary. While a stream may have broken off, changes are sent too, but
 * only to the peers that could not have had them from this replica's stream or their own.
 */
public final class Summaries {
  /** How long a gap may be put down to a block that is still on its way. */
  private static final long GRACE_MS = 1000;

  /** The same while a stream may have broken off, or the squad has a replica that gets none. */
  private static final long SHORT_GRACE_MS = 50;

  /** A replica that is behind on every agent must spend its time on catching up. */
  private static final int REVIEWS_PER_TICK = 64;

  private static final int ROUNDS_PER_SWEEP = 40;

  /**
   * While nothing has gone wrong, summaries hold no news. A stripe then takes a further sweep's
   * time for each so many agents, up to {@link #SLOWEST} times as long.
   */
  private static final int AGENTS_PER_CALM_SWEEP = 500;

  private static final int SLOWEST = 5;

  /** Two whole sweeps follow the last sign of trouble. */
  private static final long CALM_AFTER_MS = 2 * ROUNDS_PER_SWEEP * Timings.PEER_HEARTBEAT_MS;

  private record Suspicion(EntryRanges lacking, long sinceMs) {}

  private final StripeContext stripe;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Repair repair;
  private final SequencedMap<AgentReplica, Suspicion> suspicions = new LinkedHashMap<>();
  private int round;
  private int roundsPassed;
  private long troubledMs;
  private long missedByPartners;

  public Summaries(StripeContext stripe, Replicas replicas, PeerChannels channels, Repair repair) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.channels = channels;
    this.repair = repair;
    troubledMs = stripe.nowMs();
  }

  /**
   * Sends the heartbeat, and the summaries that are due.
   *
   * @param missed changes whenever a partner is left to fetch a batch of this stripe's streams
   */
  public void sendRound(long missed) {
    channels.heartbeat();
    if (++roundsPassed < roundsPerStep(missed)) {
      return;
    }
    roundsPassed = 0;
    round = (round + 1) % ROUNDS_PER_SWEEP;
    int position = 0;
    long nowMs = stripe.nowMs();
    boolean inDoubt = isAnyStreamInDoubt(nowMs);
    for (SquadReplica squad : replicas.squads()) {
      if (position++ % ROUNDS_PER_SWEEP == round) {
        squad.agents().forEach(a -> channels.send(squad.peers(), Priority.LIVE, a.summary()));
        squad.forgetChanges();
      } else if (isMoving(squad) || (inDoubt && mayHaveMissedBlocks(squad, nowMs))) {
        squad.peers().forEach(peer -> sendChanges(squad, peer));
        squad.forgetChanges();
      }
    }
  }

  private int roundsPerStep(long missed) {
    long nowMs = stripe.nowMs();
    boolean troubled = missed != missedByPartners || repair.isBusy() || isAnyStreamInDoubt(nowMs);
    missedByPartners = missed;
    int agents = 0;
    for (SquadReplica squad : replicas.squads()) {
      troubled |= !squad.isReconciled() || isMoving(squad);
      agents += squad.agents().size();
    }
    troubledMs = troubled ? nowMs : troubledMs;
    return nowMs - troubledMs < CALM_AFTER_MS
        ? 1
        : Math.clamp(agents / AGENTS_PER_CALM_SWEEP, 1, SLOWEST);
  }

  private boolean isAnyStreamInDoubt(long nowMs) {
    boolean missed = channels.mayHaveMissedBlocks();
    for (Peer peer : channels.peers()) {
      missed |= peer.mayHaveMissedBlocks(nowMs);
    }
    return missed;
  }

  private static boolean isMoving(SquadReplica squad) {
    return squad.membership().isMoving();
  }

  private boolean mayHaveMissedBlocks(SquadReplica squad, long nowMs) {
    boolean missed = channels.mayHaveMissedBlocks();
    for (Peer peer : squad.peers()) {
      missed |= peer.mayHaveMissedBlocks(nowMs);
    }
    return missed;
  }

  private void sendChanges(SquadReplica squad, Peer peer) {
    if (peer.isHeard(stripe.nowMs())) {
      boolean getsStream = squad.partners().contains(peer);
      for (AgentReplica agent : squad.changed()) {
        if (!getsStream || agent.mayBeNewsTo(peer)) {
          channels.send(peer, Priority.LIVE, agent.summary());
        }
      }
    }
  }

  public void onSummary(Peer peer, PeerMessage.Summary summary) {
    AgentReplica agent = replicas.sharedWith(peer, summary.agent());
    if (agent == null) {
      return;
    }
    agent.noteDurableAt(peer, summary.durable());
    if (!summary.disputes().isEmpty()) {
      replicas.dispute(agent, summary.disputes().first(0));
      if (summary.disputes().max() > 0) {
        replicas.dispute(agent, summary.disputes().nextPresent(1));
      }
    }
    if (!agent.durable().containsAll(summary.durable())) {
      review(agent);
    }
  }

  public void forget(Peer peer) {
    replicas
        .squads()
        .forEach(squad -> squad.agents().forEach(agent -> agent.durableAt.remove(peer)));
  }

  /** Starts to time whatever the agent's peers have and this replica lacks. */
  public void review(AgentReplica agent) {
    if (agent.squad.isDropped() || suspicions.containsKey(agent)) {
      return;
    }
    EntryRanges lacking = EntryRanges.none();
    agent.durableAt.values().forEach(theirs -> lacking.addAll(theirs.minus(agent.durable())));
    if (!lacking.isEmpty()) {
      suspicions.put(agent, new Suspicion(lacking, stripe.nowMs()));
    }
  }

  public void tick() {
    if (suspicions.isEmpty()) {
      return;
    }
    boolean hurried =
        channels.mayHaveMissedBlocks()
            || replicas.squads().stream()
                .anyMatch(squad -> !squad.isReconciled() || isMoving(squad));
    long graceEndMs = stripe.nowMs() - (hurried ? SHORT_GRACE_MS : GRACE_MS);
    for (int left = Math.min(REVIEWS_PER_TICK, suspicions.size());
        left > 0 && suspicions.firstEntry().getValue().sinceMs() <= graceEndMs;
        left--) {
      Map.Entry<AgentReplica, Suspicion> oldest = suspicions.pollFirstEntry();
      AgentReplica agent = oldest.getKey();
      if (!agent.durable().containsAll(oldest.getValue().lacking())) {
        repair.add(agent, oldest.getValue().lacking());
      }
      review(agent);
    }
  }
}
