package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.consensus.Group;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.spec.Roster;
import jigsaw.wire.Placement;

/** Orders about nodes. The {@code PlacementController} then moves the work. */
public final class NodeChanges {
  /** The action of the audit entry that ends a rebalancing. */
  public static final String REBALANCED = "rebalanced";

  private static final String DRAINED = "drained.";
  private static final String FORMER_ADDRESS = "former-address.";
  private static final String REBALANCING = "rebalancing";

  private NodeChanges() {}

  /** Adds a spare, which gets work when a node is drained or dies, or by rebalancing. */
  public static Administration.Change add(Placement.Node node) {
    return (current, _) -> {
      Placement placement = current.placement();
      for (Placement.Node other : placement.nodes()) {
        if (other.name().equals(node.name())) {
          throw new RefusedChangeException("the name " + node.name() + " has been used");
        }
        if (other.host().equals(node.host())
            && !isDrained(current, other)
            && !Collections.disjoint(portsOf(other), portsOf(node))) {
          throw new RefusedChangeException(other.name() + " has one of those ports on that host");
        }
      }
      Placement next =
          placement.withNodes(Stream.concat(placement.nodes().stream(), Stream.of(node)).toList());
      String change = "+ node %s at %s:%d".formatted(node.name(), node.host(), node.agentPort());
      return new Outcome(current.withPlacement(next), List.of(change));
    };
  }

  /** Takes a node out of use for good. */
  public static Administration.Change drain(String name) {
    return (current, _) -> {
      int leaver = indexOf(name, current.placement());
      Optional<String> hosts = Duties.of(name, current).whyItHosts(name);
      if (hosts.isPresent()) {
        throw new RefusedChangeException(hosts.get());
      }
      Configuration next = withDrained(current, name);
      if (next.placement().nodes().size() - drained(next).size() < PlacementPlanner.COPIES) {
        throw new RefusedChangeException("fewer than three nodes would be left; add one first");
      }
      if (!hasSuccessors(next, leaver, false)) {
        throw new RefusedChangeException(
            "one host would get two copies of the same data; add a node on another host first");
      }
      return new Outcome(
          next,
          hasSuccessors(next, leaver, true)
              ? List.of("- node " + name)
              : List.of("- node " + name, "some of its work will have its copies on fewer sites"));
    };
  }

  /** The nodes, with each revoked one on the host that it had. */
  static List<Placement.Node> atTheirLastHosts(Configuration configuration) {
    return configuration.placement().nodes().stream()
        .map(
            node -> {
              String address = configuration.settings().get(FORMER_ADDRESS + node.name());
              return address == null
                  ? node
                  : new Placement.Node(
                      node.name(), node.site(), address.split(" ", -1)[0], 0, 0, 0);
            })
        .toList();
  }

  private static boolean hasSuccessors(
      Configuration configuration, int leaver, boolean onAsManySites) {
    List<Placement.Node> nodes = atTheirLastHosts(configuration);
    List<Integer> drained = drained(configuration);
    NodeLoads loads = new NodeLoads(nodes);
    return configuration
        .placement()
        .sets()
        .filter(set -> set.contains(leaver))
        .allMatch(
            set ->
                IntStream.range(0, nodes.size())
                    .anyMatch(
                        node ->
                            !drained.contains(node)
                                && loads.maySucceed(set, leaver, node)
                                && (!onAsManySites || loads.keepsSites(set, leaver, node))));
  }

  /** Drains a node and shuts it out at once: nobody takes a certificate in its name any more. */
  public static Administration.Change revoke(String name) {
    return (current, _) -> {
      Placement placement = current.placement();
      int index = indexOf(name, placement);
      List<Placement.Node> nodes = new ArrayList<>(placement.nodes());
      if (nodes.get(index).isRevoked()) {
        throw new RefusedChangeException(name + " is already revoked");
      }
      String address = addressOf(nodes.get(index));
      nodes.set(index, nodes.get(index).revoked());
      if (placement
          .sets()
          .anyMatch(set -> set.stream().filter(node -> nodes.get(node).isRevoked()).count() > 1)) {
        throw new RefusedChangeException(
            "it shares work with a revoked node, so one copy would be left; replace that node first");
      }
      return new Outcome(
          withDrained(current, name)
              .withSetting(FORMER_ADDRESS + name, address)
              .withPlacement(placement.withNodes(nodes)),
          List.of("- the certificates of " + name));
    };
  }

  /**
   * Brings back the nodes, and their revocations, that a restore has made the placement forget. An
   * index or a name must not be given out twice, since the old certificates are still good.
   */
  public static Administration.Change recall(List<Placement.Node> known) {
    return (current, nowMs) -> {
      List<Placement.Node> all = current.placement().knowing(known).nodes();
      Configuration next = current;
      List<String> changes = new ArrayList<>();
      for (int index = 0; index < all.size(); index++) {
        Placement.Node node = all.get(index);
        List<Placement.Node> nodes = next.placement().nodes();
        if (index == nodes.size()) {
          next =
              next.withPlacement(
                  next.placement()
                      .withNodes(Stream.concat(nodes.stream(), Stream.of(node)).toList()));
          next = node.isRevoked() ? next.withSetting(DRAINED + node.name(), "") : next;
          changes.add("+ node " + node.name() + (node.isRevoked() ? ", revoked" : ""));
        }
      }
      for (int index = 0; index < all.size(); index++) {
        if (!all.get(index).equals(next.placement().nodes().get(index)) && changes.isEmpty()) {
          return revoke(all.get(index).name()).applyTo(next, nowMs);
        }
      }
      if (changes.isEmpty()) {
        throw new RefusedChangeException("the placement has all those nodes");
      }
      return new Outcome(next, changes);
    };
  }

  /** All that {@link #recall} would bring back, at once and whatever work those nodes share. */
  public static Configuration knowing(Configuration current, List<Placement.Node> known) {
    List<Placement.Node> had = current.placement().nodes();
    Configuration next = current.withPlacement(current.placement().knowing(known));
    for (int index : new TreeSet<>(revoked(next.placement()))) {
      String name = next.placement().nodes().get(index).name();
      next = next.withSetting(DRAINED + name, "");
      if (index < had.size() && !had.get(index).isRevoked()) {
        next = next.withSetting(FORMER_ADDRESS + name, addressOf(had.get(index)));
      }
    }
    return next;
  }

  private static String addressOf(Placement.Node node) {
    return node.host() + " " + node.agentPort();
  }

  /** Has squads and Raft members spread over hosts and sites, and shared evenly by live nodes. */
  public static Administration.Change rebalance() {
    return (current, _) -> {
      Set<Integer> all =
          IntStream.range(0, current.placement().nodes().size())
              .boxed()
              .collect(Collectors.toSet());
      return new Outcome(withRebalancing(current, true), shares(balanced(current, all)));
    };
  }

  private static Configuration balanced(Configuration current, Set<Integer> live) {
    return PlacementPlanner.rebalance(current, live, Set.of(), Integer.MAX_VALUE)
        .map(next -> balanced(current.withPlacement(next), live))
        .orElse(current);
  }

  /** The nodes of a region that is being added go together, since they can take no other work. */
  static Configuration withDrained(Configuration configuration, String name) {
    List<String> added =
        Growth.newNodes(configuration).stream()
            .map(node -> configuration.placement().nodes().get(node).name())
            .toList();
    Configuration next = configuration;
    for (String node : added.contains(name) ? added : List.of(name)) {
      next = next.withSetting(DRAINED + node, "");
    }
    return next;
  }

  public static Configuration withRebalancing(Configuration configuration, boolean on) {
    return configuration.withSetting(REBALANCING, Boolean.toString(on));
  }

  public static boolean isRebalancing(Configuration configuration) {
    return Boolean.parseBoolean(configuration.settings().get(REBALANCING));
  }

  /** How many agents' evidence each node holds, for a person. */
  public static List<String> shares(Configuration configuration) {
    Placement placement = configuration.placement();
    Roster roster = new Roster(configuration.mission());
    int[] agents = new int[placement.nodes().size()];
    for (int squad = 0; squad < roster.squadCount(); squad++) {
      for (int node : placement.squadReplicas().get(squad)) {
        agents[node] += roster.members(squad).size();
      }
    }
    return IntStream.range(0, agents.length)
        .filter(node -> agents[node] > 0)
        .mapToObj(node -> placement.nodes().get(node).name() + ": " + agents[node] + " agents")
        .toList();
  }

  private static int indexOf(String name, Placement placement) {
    int index = placement.indexOf(name);
    if (index < 0) {
      throw new RefusedChangeException("the cluster has no node named " + name);
    }
    return index;
  }

  /** Whether replicas or members are yet to be moved off nodes that may be alive. */
  public static boolean hasPlannedMoves(Configuration configuration) {
    Placement placement = configuration.placement();
    List<Integer> drained = drained(configuration);
    return isRebalancing(configuration)
        || Stream.of(
                placement.squadReplicas(),
                placement.shardMembers(),
                List.of(placement.controlMembers()))
            .flatMap(List::stream)
            .anyMatch(set -> !Collections.disjoint(set, drained));
  }

  public static List<Integer> drained(Configuration configuration) {
    List<Placement.Node> nodes = configuration.placement().nodes();
    return IntStream.range(0, nodes.size())
        .filter(node -> isDrained(configuration, nodes.get(node)))
        .boxed()
        .toList();
  }

  /**
   * The ports of that host at which agents that are out of range may still look for revoked nodes,
   * and which no node in service has.
   */
  public static Set<Integer> formerAgentPorts(Configuration configuration, String host) {
    Set<Integer> ports = new TreeSet<>();
    List<Placement.Node> nodes = configuration.placement().nodes();
    for (Placement.Node node : nodes) {
      String address = configuration.settings().getOrDefault(FORMER_ADDRESS + node.name(), "");
      // A node that was taken over may come back to its ports, and its agents ask the partner.
      if (address.startsWith(host + " ")
          && nodes.stream().noneMatch(other -> other.standsInFor().equals(node.name()))) {
        ports.add(Integer.parseInt(address.substring(host.length() + 1)));
      }
    }
    nodes.stream()
        .filter(node -> node.host().equals(host))
        .flatMap(node -> portsOf(node).stream())
        .forEach(ports::remove);
    return ports;
  }

  /** Tells a Raft member what the placement says of its group. */
  public static void place(
      Group group, Placement placement, List<Integer> members, List<Integer> outsiders) {
    Set<Integer> shutOut =
        Stream.concat(revoked(placement).stream(), outsiders.stream())
            .collect(Collectors.toUnmodifiableSet());
    group.moveTo(placement.version(), members, placement.nodes().size(), shutOut);
  }

  public static Set<Integer> revoked(Placement placement) {
    return IntStream.range(0, placement.nodes().size())
        .filter(node -> placement.nodes().get(node).isRevoked())
        .boxed()
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean isDrained(Configuration configuration, Placement.Node node) {
    return configuration.settings().containsKey(DRAINED + node.name());
  }

  private static List<Integer> portsOf(Placement.Node node) {
    return List.of(node.agentPort(), node.peerPort(), node.httpPort());
  }
}
