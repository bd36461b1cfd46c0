package jigsaw.squad.state;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.squad.checkpoint.Checkpoint;
import jigsaw.squad.peer.Peer;
import jigsaw.squad.query.AgentProblem;
import jigsaw.squad.report.Folds;
import jigsaw.squad.report.Reports;
import jigsaw.squad.report.SquadReports;
import jigsaw.store.EncodedBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The squads of one stripe, and their agents. */
public final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final long PROBLEM_LOG_INTERVAL_MS = 60_000;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Reports reports;
  private final Folds folds;
  private final Map<Integer, SquadReplica> squads = new TreeMap<>();
  private @Nullable AgentReplica[] agents;

  private long batchesDurable;

  public Replicas(StripeContext stripe, StoredLogs logs, Reports reports, Folds folds) {
    this.folds = folds;
    this.stripe = stripe;
    this.logs = logs;
    this.reports = reports;
    this.agents = new AgentReplica[stripe.mission().agents().size()];
  }

  public Collection<SquadReplica> squads() {
    return squads.values();
  }

  public @Nullable SquadReplica squad(int index) {
    return squads.get(index);
  }

  /** The agent's replica, or null if this stripe has none. */
  public @Nullable AgentReplica agent(int index) {
    return index >= 0 && index < agents.length ? agents[index] : null;
  }

  /** The agent's replica, or null unless both this stripe and the peer have one. */
  public @Nullable AgentReplica sharedWith(Peer peer, int index) {
    AgentReplica agent = agent(index);
    return agent != null && agent.squad.peers.contains(peer) ? agent : null;
  }

  public long batchesDurable() {
    return batchesDurable;
  }

  /** Starts a standby from the checkpoint, and from what the store holds. */
  public SquadReplica add(int index, Checkpoint checkpoint) {
    SquadReplica squad = new SquadReplica(stripe, index, new SquadReports(reports));
    addMembers(squad);
    List<EntryRanges> durable = checkpoint.durable().getOrDefault(index, List.of());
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

  public void followMission() {
    agents = Arrays.copyOf(agents, stripe.mission().agents().size());
    for (SquadReplica squad : squads.values()) {
      addMembers(squad);
      folds.followMission(squad);
    }
  }

  /**
   * What the store no longer holds is not durable here, and what has expired needs nothing more.
   */
  public void followStore(AgentReplica agent) {
    agent.durable = agent.durable.sharedWith(logs.held(agent.index));
    agent.durable.addAll(
        new EntryRanges(
            logs.expired(agent.index, LogKind.EVENTS), logs.expired(agent.index, LogKind.MARKERS)));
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

  public void drop(SquadReplica squad) {
    squad.dropped = true;
    folds.stop(squad);
    squads.remove(squad.index);
    squad.agents.forEach(agent -> agents[agent.index] = null);
  }

  /** Takes a batch that is now among the agent's durable ranges. It may overlap earlier ones. */
  public void onDurable(AgentReplica agent, EncodedBatch batch, boolean urgent) {
    try {
      folds.onDurable(agent.squad, batch, urgent);
    } catch (MalformedException e) {
      // Whoever delivers the present message would drop this, and go on with a batch half folded.
      throw new IllegalStateException("durable evidence cannot be folded", e);
    }
    batchesDurable++;
  }

  public static long disputedNumber(EntryBatch proof) {
    return proof.log() == LogKind.EVENTS ? proof.first() : 0;
  }

  /** Raises {@code limits} for two accounts of a number, or 0 for a marker; true if it is news. */
  public boolean dispute(AgentReplica agent, long seq) {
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
    noteProblem(agent, AgentProblem.Cause.CONFLICT, "it gave two accounts of " + subject);
    return true;
  }

  public void noteProblem(AgentReplica agent, AgentProblem.Cause cause, String detail) {
    long wallMs = stripe.loop().wallMs();
    AgentProblem before = agent.problems.put(cause, new AgentProblem(cause, detail, wallMs));
    if (before == null || wallMs - before.atMs() > PROBLEM_LOG_INTERVAL_MS) {
      LOG.warn("agent {}: {}", stripe.mission().agents().get(agent.index).name(), detail);
    }
  }
}
