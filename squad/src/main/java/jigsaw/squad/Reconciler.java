package jigsaw.squad;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds out when this replica holds every event that had been acknowledged at some moment. Such an
 * event is on two of the three disks, so it asks the peers what they have and waits for repair to
 * bring it. A disk that has not been reconciled since its node started may be old, and counts for
 * nothing: then all three replicas must be heard.
 *
 * <p>One peer is enough only under the latest placement. If this replica and that peer have both
 * missed a replacement, the third and the newcomer acknowledge events without them.
 */
final class Reconciler {
  private static final long REPEAT_MS = 200;
  private static final long QUERY_PATIENCE_MS = 3000;

  /** Starting afresh drops what was learnt from a peer that has lost it since. */
  private static final long RECONCILE_PATIENCE_MS = 10_000;

  private static final class Barrier {
    final SquadReplica squad;
    final List<Peer> unanswered;
    final Map<AgentReplica, Holdings> awaited = new LinkedHashMap<>();
    final boolean wholeSquad;
    long deadlineMs;
    final Consumer<Boolean> passed;
    boolean heardReconciledPeer;
    boolean placementConfirmed;
    long repeatAtMs;

    Barrier(SquadReplica squad, List<AgentReplica> agents, long ms, Consumer<Boolean> passed) {
      this.squad = squad;
      this.unanswered = new ArrayList<>(squad.peers);
      this.wholeSquad = agents.equals(squad.agents);
      this.deadlineMs = ms;
      this.passed = passed;
      agents.forEach(agent -> awaited.put(agent, Holdings.none()));
    }

    boolean isPassed() {
      return (unanswered.isEmpty()
              || (squad.reconciled && heardReconciledPeer && placementConfirmed))
          && awaited.entrySet().stream()
              .allMatch(
                  e -> e.getKey().isConfirmed() && e.getKey().durable.containsAll(e.getValue()));
    }
  }

  private final StripeContext stripe;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Summaries summaries;
  private final Map<Long, Barrier> barriers = new LinkedHashMap<>();

  Reconciler(StripeContext stripe, Replicas replicas, PeerChannels channels, Summaries summaries) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.channels = channels;
    this.summaries = summaries;
  }

  /** Marks the squad as not reconciled until it has caught up with what its peers have from now. */
  void reconcile(SquadReplica squad) {
    squad.reconciled = false;
    int attempt = ++squad.reconcileAttempt;
    start(
        squad,
        squad.agents,
        RECONCILE_PATIENCE_MS,
        passed -> {
          if (attempt == squad.reconcileAttempt && !squad.dropped) {
            squad.reconciled = passed;
            if (!passed) {
              reconcile(squad);
            }
          }
        });
  }

  /** Says true once all of the agent's events acknowledged so far are here, or false in time. */
  void awaitAcknowledged(AgentReplica agent, Consumer<Boolean> caughtUp) {
    start(agent.squad, List.of(agent), QUERY_PATIENCE_MS, caughtUp);
  }

  private void start(
      SquadReplica squad, List<AgentReplica> agents, long patienceMs, Consumer<Boolean> passed) {
    long id = stripe.random().nextLong();
    Barrier barrier = new Barrier(squad, agents, stripe.nowMs() + patienceMs, passed);
    barriers.put(id, barrier);
    call(id, barrier);
    if (squad.peersHeard(stripe.nowMs()) < squad.peers.size()) {
      confirmPlacement(id, barrier);
    }
  }

  private void confirmPlacement(long id, Barrier barrier) {
    if (barrier.squad.reconciled && !barrier.placementConfirmed) {
      stripe.authority().askVersion(latest -> stripe.loop().execute(() -> onLatest(id, latest)));
    }
  }

  private void onLatest(long id, long placementVersion) {
    Barrier barrier = barriers.get(id);
    if (barrier != null && placementVersion <= channels.placementVersion()) {
      barrier.placementConfirmed = true;
      check(id, barrier);
    }
  }

  private void call(long id, Barrier barrier) {
    barrier.repeatAtMs = stripe.nowMs() + REPEAT_MS;
    List<Integer> agents = barrier.awaited.keySet().stream().map(agent -> agent.index).toList();
    channels.send(barrier.unanswered, Priority.LIVE, new PeerMessage.RollCall(id, agents));
  }

  void onRollCall(Peer peer, PeerMessage.RollCall call) {
    List<PeerMessage.Summary> answer = new ArrayList<>();
    boolean reconciled = true;
    int squadSize = 0;
    for (int index : call.agents()) {
      AgentReplica agent = replicas.sharedWith(peer, index);
      if (agent == null || !agent.isConfirmed()) {
        return;
      }
      answer.add(PeerMessage.Summary.of(agent));
      reconciled &= agent.squad.reconciled;
      squadSize = agent.squad.agents.size();
    }
    channels.send(
        peer, Priority.LIVE, new PeerMessage.Roll(call.id(), reconciled, squadSize, answer));
  }

  void onRoll(Peer peer, PeerMessage.Roll roll) {
    Barrier barrier = barriers.get(roll.id());
    if (barrier != null && barrier.wholeSquad && roll.squadSize() > barrier.awaited.size()) {
      // An empty or old disk also forgets agents that joined. It starts afresh until it knows them.
      barrier.deadlineMs = Math.min(barrier.deadlineMs, stripe.nowMs() + REPEAT_MS);
      return;
    }
    if (barrier == null || !barrier.unanswered.remove(peer)) {
      return;
    }
    barrier.heardReconciledPeer |= roll.reconciled();
    for (PeerMessage.Summary summary : roll.summaries()) {
      summaries.onSummary(peer, summary);
      Holdings awaited = barrier.awaited.get(replicas.agent(summary.agent()));
      if (awaited != null) {
        awaited.addAll(summary.durable());
      }
    }
    check(roll.id(), barrier);
  }

  void tick() {
    new LinkedHashMap<>(barriers).forEach(this::check);
  }

  private void check(long id, Barrier barrier) {
    boolean passed = barrier.isPassed();
    if (passed || stripe.nowMs() >= barrier.deadlineMs) {
      barriers.remove(id);
      barrier.passed.accept(passed);
    } else if (!barrier.unanswered.isEmpty() && stripe.nowMs() >= barrier.repeatAtMs) {
      call(id, barrier);
      confirmPlacement(id, barrier);
    }
  }
}
