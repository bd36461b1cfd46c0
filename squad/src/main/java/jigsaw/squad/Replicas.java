package jigsaw.squad;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.Holdings;
import jigsaw.core.log.Log;
import jigsaw.store.EncodedBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The squads of one stripe, and their agents. */
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final long PROBLEM_LOG_INTERVAL_MS = 60_000;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Reports reports;
  private final Folds folds;
  private final Map<Integer, SquadReplica> squads = new TreeMap<>();
  private @Nullable AgentReplica[] agents;

  private long batchesDurable;

  Replicas(StripeContext stripe, StoredLogs logs, Reports reports, Folds folds) {
    this.folds = folds;
    this.stripe = stripe;
    this.logs = logs;
    this.reports = reports;
    this.agents = new AgentReplica[stripe.mission().agents().size()];
  }

  Collection<SquadReplica> squads() {
    return squads.values();
  }

  @Nullable SquadReplica squad(int index) {
    return squads.get(index);
  }

  /** The agent's replica, or null if this stripe has none. */
  @Nullable AgentReplica agent(int index) {
    return index >= 0 && index < agents.length ? agents[index] : null;
  }

  /** The agent's replica, or null unless both this stripe and the peer have one. */
  @Nullable AgentReplica sharedWith(Peer peer, int index) {
    AgentReplica agent = agent(index);
    return agent != null && agent.squad.peers.contains(peer) ? agent : null;
  }

  long batchesDurable() {
    return batchesDurable;
  }

  /** Starts a standby from the checkpoint, and from what the store holds. */
  SquadReplica add(int index, Checkpoint checkpoint) {
    SquadReplica squad = new SquadReplica(stripe, index, new SquadReports(reports));
    addMembers(squad);
    List<Holdings> durable = checkpoint.durable().getOrDefault(index, List.of());
    for (int slot = 0; slot < Math.min(durable.size(), squad.agents.size()); slot++) {
      squad.agents.get(slot).durable = durable.get(slot);
    }
    checkpoint.snapshots().stream().filter(one -> one.squad() == index).forEach(squad::keepIfLater);
    for (AgentReplica agent : squad.agents) {
      followStore(agent);
      agent.unconfirmed = logs.held(agent.index).minus(agent.durable);
      logs.proofs(agent.index).forEach(proof -> dispute(agent, disputedNumber(proof)));
    }
    squads.put(index, squad);
    return squad;
  }

  void followMission() {
    agents = Arrays.copyOf(agents, stripe.mission().agents().size());
    for (SquadReplica squad : squads.values()) {
      addMembers(squad);
      folds.followMission(squad);
    }
  }

  /**
   * What the store no longer holds is not durable here, and what has expired needs nothing more.
   */
  void followStore(AgentReplica agent) {
    agent.durable = agent.durable.sharedWith(logs.held(agent.index));
    agent.durable.addAll(
        new Holdings(
            logs.expired(agent.index, Log.EVENTS), logs.expired(agent.index, Log.MARKERS)));
    agent.baseVersion = logs.store().expiry().version(agent.index);
  }

  private void addMembers(SquadReplica squad) {
    List<Integer> members = stripe.rulebook().roster().members(squad.index);
    for (int member : members.subList(squad.agents.size(), members.size())) {
      AgentReplica agent = new AgentReplica(member, squad);
      // A node that has lost its configuration may hold evidence of agents that it did not know.
      followStore(agent);
      agent.unconfirmed = logs.held(member).minus(agent.durable);
      agents[member] = agent;
      squad.agents.add(agent);
    }
  }

  void drop(SquadReplica squad) {
    squad.dropped = true;
    folds.stop(squad);
    squads.remove(squad.index);
    squad.agents.forEach(agent -> agents[agent.index] = null);
  }

  /** Takes a batch that is now among the agent's durable ranges. It may overlap earlier ones. */
  void onDurable(AgentReplica agent, EncodedBatch batch, boolean urgent) {
    folds.onDurable(agent.squad, batch, urgent);
    batchesDurable++;
  }

  static long disputedNumber(Parcel proof) {
    return proof.log() == Log.EVENTS ? proof.first() : 0;
  }

  /** Raises {@code limits} for two accounts of a number, or 0 for a marker; true if it is news. */
  boolean dispute(AgentReplica agent, long seq) {
    agent.contested = true;
    if (agent.squad.dropped || agent.disputes.nextPresent(Math.min(seq, 1)) <= seq) {
      return false;
    }
    agent.disputes.add(seq, seq);
    if (agent.squad.fold != null) {
      agent.squad.fold.twoAccounts(agent.index, seq);
    }
    agent.noteChange();
    String subject = seq == 0 ? "a window's marker" : "event " + seq;
    noteProblem(agent, Problem.Cause.CONFLICT, "it gave two accounts of " + subject);
    return true;
  }

  void noteProblem(AgentReplica agent, Problem.Cause cause, String detail) {
    long wallMs = stripe.loop().wallMs();
    Problem before = agent.problems.put(cause, new Problem(cause, detail, wallMs));
    if (before == null || wallMs - before.atMs() > PROBLEM_LOG_INTERVAL_MS) {
      LOG.warn("agent {}: {}", stripe.mission().agents().get(agent.index).name(), detail);
    }
  }
}
