package jigsaw.squad;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.host.Host;
import jigsaw.wire.Placement;

/**
 * Replicates a stripe's evidence through Raft, with one log for the squads that share three nodes.
 * The log is the write-ahead log: the store takes only what is committed, in the log's order, and
 * is synced only before a snapshot.
 */
final class RaftOffers extends Offers {
  private final Host host;
  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Map<List<Integer>, SquadGroup> byNodes = new LinkedHashMap<>();
  private final Map<Integer, SquadGroup> bySquad = new HashMap<>();

  RaftOffers(
      Host host, StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    super(stripe, logs, replicas, channels);
    this.host = host;
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
  }

  void start(Placement placement, Reconciler reconciler) {
    for (SquadReplica squad : replicas.squads()) {
      SquadGroup group =
          byNodes.computeIfAbsent(
              placement.squadReplicas().get(squad.index).stream().sorted().toList(),
              nodes -> new SquadGroup(host, stripe, nodes, logs, replicas, reconciler));
      group.add(squad.index);
      bySquad.put(squad.index, group);
    }
    byNodes.values().forEach(SquadGroup::start);
  }

  @Override
  boolean serves(SquadReplica squad) {
    return bySquad.get(squad.index).serving();
  }

  @Override
  void submit(
      AgentReplica agent, Parcel parcel, Priority priority, boolean urgent, Outcome outcome) {
    bySquad
        .get(agent.squad.index)
        .proposer()
        .submit(new Bundle.Item(parcel, urgent, outcome), priority);
  }

  /** Called for what is stored beyond the checkpoint. It is committed, so it is only folded. */
  @Override
  void offer(
      AgentReplica agent, Parcel parcel, Priority priority, boolean urgent, Outcome outcome) {
    outcome.finished(replicas.settle(agent, parcel, urgent) != null);
  }

  @Override
  void tick() {
    byNodes.values().forEach(SquadGroup::tick);
  }
}
