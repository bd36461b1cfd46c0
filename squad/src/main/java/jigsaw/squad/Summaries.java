package jigsaw.squad;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Tells peers what is durable here, and notices what is durable there and stays missing here. A
 * slow sweep sends every summary. Each change gets one too, unless all replicas are steady.
 */
final class Summaries {
  /** How long a gap may be put down to an offer that is still on its way. */
  private static final long GRACE_MS = 50;

  /** A replica that is behind on every agent must spend its time on catching up. */
  private static final int REVIEWS_PER_TICK = 64;

  private static final int ROUNDS_PER_SWEEP = 40;

  private record Suspicion(Holdings lacking, long sinceMs) {}

  private final StripeContext stripe;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final List<Repair> repairs;
  private final SequencedMap<AgentReplica, Suspicion> suspicions = new LinkedHashMap<>();
  private int round;

  Summaries(StripeContext stripe, Replicas replicas, PeerChannels channels, List<Repair> repairs) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.channels = channels;
    this.repairs = repairs;
  }

  void sendRound() {
    round = (round + 1) % ROUNDS_PER_SWEEP;
    boolean steady = stripe.steadiness().isSteady();
    channels.heartbeat();
    int position = 0;
    for (SquadReplica squad : replicas.squads()) {
      if (position++ % ROUNDS_PER_SWEEP == round) {
        send(squad, squad.agents);
      } else if (!steady || !squad.arePeersSteady()) {
        send(squad, squad.changed);
      }
    }
  }

  private void send(SquadReplica squad, List<AgentReplica> agents) {
    for (AgentReplica agent : agents) {
      agent.summaryDue = false;
      channels.send(squad.peers, Priority.LIVE, PeerMessage.Summary.of(agent));
    }
    squad.changed.clear();
  }

  void onSummary(Peer peer, PeerMessage.Summary summary) {
    AgentReplica agent = replicas.sharedWith(peer, summary.agent());
    if (agent == null) {
      return;
    }
    agent.durableAt.put(peer, summary.durable());
    if (!summary.disputes().isEmpty()) {
      replicas.dispute(agent, summary.disputes().first(0));
      if (summary.disputes().max() > 0) {
        replicas.dispute(agent, summary.disputes().nextPresent(1));
      }
    }
    if (!agent.durable.containsAll(summary.durable())) {
      review(agent);
    }
  }

  void forget(Peer peer) {
    replicas.squads().forEach(squad -> squad.agents.forEach(agent -> agent.durableAt.remove(peer)));
  }

  /** Starts to time whatever the agent's peers have and this replica lacks. */
  void review(AgentReplica agent) {
    if (agent.squad.dropped || suspicions.containsKey(agent)) {
      return;
    }
    Holdings lacking = Holdings.none();
    agent.durableAt.values().forEach(theirs -> lacking.addAll(theirs.minus(agent.durable)));
    if (!lacking.isEmpty()) {
      suspicions.put(agent, new Suspicion(lacking, stripe.nowMs()));
    }
  }

  void tick() {
    long graceEndMs = stripe.nowMs() - GRACE_MS;
    for (int left = Math.min(REVIEWS_PER_TICK, suspicions.size());
        left > 0 && suspicions.firstEntry().getValue().sinceMs() <= graceEndMs;
        left--) {
      Map.Entry<AgentReplica, Suspicion> oldest = suspicions.pollFirstEntry();
      AgentReplica agent = oldest.getKey();
      if (!agent.durable.containsAll(oldest.getValue().lacking())) {
        repairs.forEach(repair -> repair.add(agent, oldest.getValue().lacking()));
      }
      review(agent);
    }
  }
}
