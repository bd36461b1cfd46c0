package jigsaw.squad;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.Base;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.store.EncodedBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The squads of one stripe, and what they do with evidence once it is durable. */
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final long PROBLEM_LOG_INTERVAL_MS = 60_000;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Reports reports;
  private final Signatures signatures;
  private final Map<Integer, SquadReplica> squads = new TreeMap<>();
  private @Nullable AgentReplica[] agents;

  private long parcelsFolded;

  Replicas(StripeContext stripe, StoredLogs logs, Reports reports, Signatures signatures) {
    this.signatures = signatures;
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

  long parcelsFolded() {
    return parcelsFolded;
  }

  /** Starts a replica from its checkpoint, if it has one, and from what the store holds. */
  SquadReplica add(int index, byte @Nullable [] checkpoint) {

    SquadReplica squad =
        new SquadReplica(index, stripe.peers().self(), newFold(index), reports.sinkOf(index));
    addMembers(squad);
    if (checkpoint != null) {
      try {
        squad.restore(new ByteReader(checkpoint));
      } catch (MalformedException e) {
        LOG.warn("folding squad {} anew, as its checkpoint is unusable: {}", index, e.getMessage());
        return add(index, null);
      }
    }
    if (checkpoint == null) {
      basesOf(squad).forEach(squad.fold::skipTo);
    } else if (!basesOf(squad).stream().allMatch(squad.fold::hasPassed)) {
      return add(index, null);
    }
    for (AgentReplica agent : squad.agents) {
      followStore(agent);
      agent.unconfirmed = logs.held(agent.index).minus(agent.durable);
      logs.proofs(agent.index).forEach(proof -> dispute(agent, disputedNumber(proof)));
    }
    squads.put(index, squad);
    squad.fold.reportAllCoverage();
    return squad;
  }

  /**
   * Carries each squad's state over to the stripe's new mission version, as a checkpoint would. One
   * that cannot be is dropped, for the placement to start afresh from the store.
   */
  void followMission() {
    agents = Arrays.copyOf(agents, stripe.mission().agents().size());
    stripe.steadiness().upset();
    for (SquadReplica squad : List.copyOf(squads.values())) {
      ByteWriter state = new ByteWriter(16 << 10);
      squad.fold.write(state);
      SquadFold fold = newFold(squad.index);
      try {
        fold.restore(new ByteReader(state.toBytes()));
      } catch (MalformedException e) {
        LOG.warn("folding squad {} anew: {}", squad.index, e.getMessage());
        drop(squad);
        continue;
      }
      squad.fold = fold;

      addMembers(squad);
      // A node that has lost its configuration may hold bases of agents that it did not know.
      if (!basesOf(squad).stream().allMatch(fold::hasPassed)) {
        drop(squad);
        continue;
      }
      fold.reportAllCoverage();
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

  private List<Base> basesOf(SquadReplica squad) {
    return squad.agents.stream()
        .map(agent -> logs.store().base(agent.index))
        .filter(Objects::nonNull)
        .toList();
  }

  private SquadFold newFold(int index) {
    return new SquadFold(
        stripe.rulebook(),
        index,
        logs.store(),
        reports.sinkOf(index),
        signatures::isSignedByUnrevoked);
  }

  private void addMembers(SquadReplica squad) {
    List<Integer> members = stripe.rulebook().roster().members(squad.index);
    for (int member : members.subList(squad.agents.size(), members.size())) {
      AgentReplica agent = new AgentReplica(member, squad);
      // A node that has lost its configuration may hold evidence of agents that it did not know.
      agent.unconfirmed.addAll(logs.held(member));
      agents[member] = agent;
      squad.agents.add(agent);
    }
  }

  void drop(SquadReplica squad) {
    squad.dropped = true;
    squad.fold.foldDeferred();
    squad.reports.release();
    squads.remove(squad.index);
    squad.agents.forEach(agent -> agents[agent.index] = null);
  }

  /** Folds a batch that has become durable. It may overlap what is folded. */
  void onDurable(AgentReplica agent, EncodedBatch batch, boolean urgent) {
    SquadFold fold = agent.squad.fold;
    Parcel parcel = Parcel.of(batch);
    if (urgent) {
      fold.foldDeferredOf(agent.index);
    }
    reports.beginFolding(urgent, parcel.firstTimeMs(stripe.mission()));
    switch (parcel) {
      case Parcel.OfEvents(EventBatch events) -> {
        if (urgent || agent.squad.reports.isSpeaking()) {
          fold.fold(events);
        } else {
          fold.foldLater(events);
        }
      }
      case Parcel.OfMarker(Marker marker) -> fold.fold(marker);
    }
    reports.endFolding();
    parcelsFolded++;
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
    stripe.steadiness().upset();
    agent.squad.fold.twoAccounts(agent.index, seq);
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

  /** Lets each fold that has had input re-read what a closed gap now lets it seal. */
  void catchUp() {
    for (SquadReplica squad : squads.values()) {
      if (squad.fold.mayBeBehind() && !squad.catchingUp) {
        squad.catchingUp = true;
        stripe.scheduler().defer(Scheduler.Queue.SEALING, () -> catchUp(squad));
      }
    }
  }

  private int catchUp(SquadReplica squad) {

    squad.catchingUp = !squad.dropped && squad.fold.catchUp(Parcel.STEP_EVENTS);
    if (!squad.catchingUp) {
      return 0;
    }
    stripe.scheduler().defer(Scheduler.Queue.SEALING, () -> catchUp(squad));
    return Parcel.STEP_EVENTS;
  }
}
