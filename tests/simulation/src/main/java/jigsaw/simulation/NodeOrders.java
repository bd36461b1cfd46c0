package jigsaw.simulation;

import java.util.List;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.orders.ShardGrowth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Roster;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.wire.Placement;

/** Adds a node, and drains one or rebalances, while the storm lasts. */
final class NodeOrders {
  private final Stage stage;
  private final SimNodes cluster;
  private final OrderSender orders;

  NodeOrders(Stage stage, SimNodes cluster, OrderSender orders) {
    this.stage = stage;
    this.cluster = cluster;
    this.orders = orders;
  }

  void begin() {
    orders.after(
        stage.random().nextInt(8000),
        stage.random().nextInt(3) > 0 ? this::addAndMove : this::move);
  }

  void gainShards() {
    int more = stage.random().nextInt(1, 3);
    orders.after(
        stage.random().nextInt(5000), () -> gainShards(stage, cluster, orders, more, () -> {}));
    if (stage.random().nextInt(3) == 0) {
      begin();
    }
  }

  /** Adds shards, however few the nodes are, and later moves places to them. */
  static void gainShards(
      Stage stage, SimNodes cluster, OrderSender orders, int more, Runnable done) {
    ShardGrowth growth = new ShardGrowth(true);
    Placement first = stage.setup().placement();
    List<String> nodes = first.nodes().stream().map(Placement.Node::name).toList();
    Runnable move =
        () ->
            orders.give(
                "move places",
                growth.movePlaces((rule, place) -> rule + place),
                _ -> {
                  noteMovedPlaces(stage, cluster);
                  done.run();
                });
    orders.give(
        "add shards",
        growth.addShards(nodes, _ -> first.shardCount() + more),
        _ -> orders.after(stage.random().nextInt(4000), move));
  }

  private static void noteMovedPlaces(Stage stage, SimNodes cluster) {
    Placement now = cluster.configuration().placement();
    if (now.shardOfPlace().stream()
        .flatMap(List::stream)
        .anyMatch(shard -> shard >= now.firstShardCount())) {
      stage.invariantChecker().note("places moved to a new shard", "");
    }
  }

  /** Waits until a drained node holds nothing, and returns it, as it may then be switched off. */
  List<Integer> awaitDrained(long patienceMs) {
    stage.await(Invariant.REDUNDANCY_RETURNS, patienceMs, this::awaited);
    stage.await(Invariant.EVIDENCE_EXPIRES, patienceMs, this::leftBehind);
    return NodeChanges.drained(cluster.configuration());
  }

  void addAndMove() {
    Placement.Node spare = new Placement.Node("n" + cluster.size(), "site", "other host", 1, 2, 3);
    orders.give(
        "add",
        NodeChanges.add(spare),
        committed -> {
          if (committed) {
            stage.invariantChecker().note("node added", spare.name());
            cluster.startSpare();
            orders.after(stage.random().nextInt(3000), this::move);
          }
        });
  }

  private void move() {
    switch (stage.random().nextInt(4)) {
      case 0 -> rebalance();
      case 1 -> {
        rebalance();
        orders.after(stage.random().nextInt(3000), this::drain);
      }
      default -> drain();
    }
  }

  private void rebalance() {
    orders.give("rebalance", NodeChanges.rebalance(), _ -> {});
  }

  /** Names evidence that is still on a node from which its squad has moved. */
  private String leftBehind() {
    Configuration known = cluster.configuration();
    Roster roster = new Roster(known.mission());
    for (int squad : known.placement().memberships().keySet()) {
      for (int node = 0; node < cluster.size(); node++) {
        if (known.placement().membership(squad).releases(node)
            && !known.placement().nodes().get(node).isRevoked()) {
          EvidenceStore store =
              JournalTap.storeOf(cluster.machine(node), known.placement().stripeOf(squad));
          for (int agent : roster.members(squad)) {
            RangeSet left = store.heldEvents(agent).minus(store.expiry().events(agent));
            if (!left.isEmpty()) {
              return "node %d still has %s of agent %d".formatted(node, left, agent);
            }
          }
        }
      }
    }
    return "";
  }

  private void drain() {
    String name = "n" + stage.random().nextInt(stage.setup().nodeCount());
    orders.give("drain " + name, NodeChanges.drain(name), _ -> {});
  }

  private String awaited() {
    Configuration known = cluster.configuration();
    if (NodeChanges.hasPlannedMoves(known) || known.placement().hasMoves()) {
      return "moves go on in " + known.placement();
    }
    return cluster.awaited();
  }
}
