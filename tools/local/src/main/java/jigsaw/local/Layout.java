package jigsaw.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;

/** Names a new cluster's nodes n1, n2, ... and gives each three ports: agents, peers and HTTP. */
public final class Layout {
  public static final int DEFAULT_STRIPES = 2;

  private static final String LOOPBACK = "127.0.0.1";
  private static final int PORTS_PER_NODE = 3;
  private static final int MAX_PORT = 65_535;

  // Below the range from which Linux picks the ports of outgoing connections.
  private static final int FIRST_PICKED_PORT = 20_000;
  private static final int LAST_PICKED_PORT = 29_000;
  private static final int PICKS = 100;

  /** Where one node runs. Copies go to different sites where there are enough. */
  public record Machine(String host, String site) {}

  private Layout() {}

  /** Nodes on one host take successive ports from {@code basePort}. */
  public static Placement of(Mission mission, List<Machine> machines, int basePort, int stripes) {
    requireEnough("nodes", "a cluster", machines);
    if (stripes < 1) {
      throw new InputException("--stripes", 0, "must be at least 1");
    }
    return PlacementPlanner.plan(mission, nodesOn(machines, basePort), stripes);
  }

  /** The same for the machines of each region. The nodes are numbered through all regions. */
  public static SequencedMap<String, List<Placement.Node>> ofRegions(
      SequencedMap<String, List<Machine>> machines, int basePort) {
    machines.forEach((region, own) -> requireEnough("--region " + region, "a region", own));
    Iterator<Placement.Node> nodes =
        nodesOn(machines.values().stream().flatMap(List::stream).toList(), basePort).iterator();
    SequencedMap<String, List<Placement.Node>> regions = new LinkedHashMap<>();
    machines.forEach(
        (region, own) -> regions.put(region, own.stream().map(_ -> nodes.next()).toList()));
    return regions;
  }

  /** Three nodes on loopback for each region. A base port of 0 picks ports that are free. */
  public static SequencedMap<String, List<Placement.Node>> localRegions(
      List<String> regions, int basePort) {
    SequencedMap<String, List<Machine>> machines = new LinkedHashMap<>();
    regions.forEach(
        region ->
            machines.put(
                region,
                Collections.nCopies(PlacementPlanner.MIN_NODES, new Machine(LOOPBACK, "local"))));
    int portCount = regions.size() * PlacementPlanner.MIN_NODES * PORTS_PER_NODE;
    int firstPort = basePort == 0 ? pickBasePort(portCount) : basePort;
    SequencedMap<String, List<Placement.Node>> nodes = ofRegions(machines, firstPort);
    requireFree(firstPort, portCount);
    return nodes;
  }

  private static void requireEnough(String option, String subject, List<Machine> machines) {
    if (machines.size() < PlacementPlanner.MIN_NODES) {
      throw new InputException(
          option,
          0,
          subject + " needs at least " + PlacementPlanner.MIN_NODES + ", not " + machines.size());
    }
  }

  private static List<Placement.Node> nodesOn(List<Machine> machines, int basePort) {
    List<Placement.Node> nodes = new ArrayList<>();
    Map<String, Integer> nodesOnHost = new HashMap<>();
    for (Machine machine : machines) {
      int port = basePort + PORTS_PER_NODE * (nodesOnHost.merge(machine.host, 1, Integer::sum) - 1);
      if (port < 1 || port > MAX_PORT - PORTS_PER_NODE + 1) {
        throw new InputException("--base-port", 0, "ports must lie between 1 and " + MAX_PORT);
      }
      String name = "n" + (nodes.size() + 1);
      nodes.add(new Placement.Node(name, machine.site, machine.host, port, port + 1, port + 2));
    }
    return nodes;
  }

  /** All on loopback. A base port of 0 picks ports that are free. */
  public static Placement local(Mission mission, int nodes, int basePort, int stripes) {
    List<Machine> machines =
        Collections.nCopies(Math.max(nodes, 0), new Machine(LOOPBACK, "local"));
    int portCount = nodes * PORTS_PER_NODE;
    Placement placement =
        of(mission, machines, basePort == 0 ? pickBasePort(portCount) : basePort, stripes);
    requireFree(placement.nodes().getFirst().agentPort(), portCount);
    return placement;
  }

  /**
   * The first of one node's ports on this machine: that one, or with {@code orLater} the next that
   * is free.
   */
  static int freePortsFrom(int port, boolean orLater) {
    int first = port;
    while (orLater
        && first < MAX_PORT - 2 * PORTS_PER_NODE
        && firstTaken(first, PORTS_PER_NODE).isPresent()) {
      first += PORTS_PER_NODE;
    }
    if (first < 1 || first > MAX_PORT - PORTS_PER_NODE + 1) {
      throw new InputException("--base-port", 0, "ports must lie between 1 and " + MAX_PORT);
    }
    requireFree(first, PORTS_PER_NODE);
    return first;
  }

  private static void requireFree(int basePort, int portCount) {
    firstTaken(basePort, portCount)
        .ifPresent(
            port -> {
              throw new InputException("--base-port", 0, "port " + port + " is in use");
            });
  }

  /**
   * The least cluster on loopback, for a short while. The system picks its ports, so they are free
   * even on a busy machine, and are none that a stopped node expects to find again.
   */
  public static Placement ephemeral(Mission mission) throws IOException {
    List<ServerSocket> held = new ArrayList<>();
    try {
      List<Placement.Node> nodes = new ArrayList<>();
      while (nodes.size() < PlacementPlanner.MIN_NODES) {
        String name = "n" + (nodes.size() + 1);
        nodes.add(new Placement.Node(name, "local", LOOPBACK, hold(held), hold(held), hold(held)));
      }
      return PlacementPlanner.plan(mission, nodes, DEFAULT_STRIPES);
    } finally {
      for (ServerSocket socket : held) {
        socket.close();
      }
    }
  }

  private static int hold(List<ServerSocket> held) throws IOException {
    held.add(new ServerSocket(0, 1, InetAddress.ofLiteral(LOOPBACK)));
    return held.getLast().getLocalPort();
  }

  private static int pickBasePort(int portCount) {
    return ThreadLocalRandom.current()
        .ints(PICKS, FIRST_PICKED_PORT / 10, LAST_PICKED_PORT / 10)
        .map(tens -> tens * 10)
        .filter(base -> firstTaken(base, portCount).isEmpty())
        .findFirst()
        .orElseThrow(() -> new InputException("--base-port", 0, "found no free ports; give one"));
  }

  private static OptionalInt firstTaken(int basePort, int portCount) {
    return IntStream.range(basePort, basePort + portCount).filter(Layout::isTaken).findFirst();
  }

  private static boolean isTaken(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LOOPBACK))) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
