package jigsaw.evidence.state;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.store.Conflict;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The squads of one stripe, and their agents. */
public final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final long PROBLEM_LOG_INTERVAL_MS = 60_000;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Map<Integer, SquadReplica> squads = new TreeMap<>();

  /** The same as a list, which several steps of every tick go through. */
  private List<SquadReplica> inOrder = List.of();

  private @Nullable AgentReplica[] agents;

  public Replicas(StripeContext stripe, StoredLogs logs) {
    this.stripe = stripe;
    this.logs = logs;
    this.agents = new AgentReplica[stripe.mission().agents().size()];
  }

  /** In the order of their indexes. */
  public List<SquadReplica> squads() {
    return inOrder;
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
    return agent != null && agent.squad.peers().contains(peer) ? agent : null;
  }

  /** Starts a standby from what a checkpoint says was durable, by slot, and from the store. */
  public SquadReplica add(int index, List<EntryRanges> durable) {
    SquadReplica squad = new SquadReplica(stripe, index);
    addMembers(squad, durable);
    for (AgentReplica agent : squad.agents()) {
      for (Conflict proof : logs.store().conflicts(agent.index)) {
        dispute(agent, proof instanceof Conflict.OfEvents(EventBatch own) ? own.firstSeq() : 0);
      }
    }
    squads.put(index, squad);
    inOrder = List.copyOf(squads.values());
    return squad;
  }

  public void followMission() {
    agents = Arrays.copyOf(agents, stripe.mission().agents().size());
    // A node that has lost its configuration may hold evidence of agents that it did not know.
    squads.values().forEach(squad -> addMembers(squad, List.of()));
  }

  private void addMembers(SquadReplica squad, List<EntryRanges> durable) {
    List<Integer> members = stripe.rulebook().roster().members(squad.index);
    for (int slot = squad.agents().size(); slot < members.size(); slot++) {
      EntryRanges known = slot < durable.size() ? durable.get(slot) : EntryRanges.none();
      AgentReplica agent = new AgentReplica(members.get(slot), squad, known, logs);
      agents[agent.index] = agent;
      squad.add(agent);
    }
  }

  /** The squad must stand by. */
  public void drop(SquadReplica squad) {
    squad.drop();
    squads.remove(squad.index);
    inOrder = List.copyOf(squads.values());
    squad.agents().forEach(agent -> agents[agent.index] = null);
  }

  /** Raises {@code limits} for two accounts of a number, or 0 for a marker; true if it is news. */
  public boolean dispute(AgentReplica agent, long seq) {
    agent.contest();
    if (agent.squad.isDropped() || agent.disputes.nextPresent(Math.min(seq, 1)) <= seq) {
      return false;
    }
    agent.disputes.add(seq, seq);
    SquadFold fold = agent.squad.fold();
    if (fold != null) {
      fold.twoAccounts(agent.index, seq);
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
