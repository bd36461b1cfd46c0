package jigsaw.simulation;

import java.util.List;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.NodeChanges;
import jigsaw.wire.Placement;

/** Adds a node and drains one while the storm lasts. */
final class NodeOrders {
  private final Stage stage;
  private final Cluster cluster;
  private final Orders orders;

  NodeOrders(Stage stage, Cluster cluster, Orders orders) {
    this.stage = stage;
    this.cluster = cluster;
    this.orders = orders;
  }

  void begin() {
    orders.after(
        stage.random().nextInt(8000), stage.random().nextInt(3) > 0 ? this::add : this::drain);
  }

  /** Waits until a drained node holds nothing, and returns it, as it may then be switched off. */
  List<Integer> awaitDrained(long patienceMs) {
    stage.await(Invariant.REDUNDANCY_RETURNS, patienceMs, this::awaited);
    return NodeChanges.drained(cluster.configuration());
  }

  private void add() {
    Placement.Node spare = new Placement.Node("n" + cluster.size(), "site", "other host", 1, 2, 3);
    orders.give(
        "add",
        NodeChanges.add(spare),
        committed -> {
          if (committed) {
            stage.referee().note("node added", spare.name());
            cluster.startSpare();
            orders.after(stage.random().nextInt(3000), this::drain);
          }
        });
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
