package jigsaw.simulation;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.control.placement.Restores;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.node.roles.Node;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/** The nodes: the production assembly on simulated machines. */
final class SimNodes {
  static final long ID = 0x51;
  static final int MOST_SPARES = 1;

  private final Stage stage;
  private final Configuration first;
  private final @Nullable Node[] nodes;
  private final Set<Integer> off = new HashSet<>();
  private final Map<Integer, Long> restoreMarks = new HashMap<>();
  private final RaftLeaders leaders;
  private final Map<Integer, SimProcess> processes = new HashMap<>();
  private SimProcess.Taps standInTaps = (host, _, _, _) -> host;
  private @Nullable StandIns standIns;
  private boolean burnt;
  private int size;

  /** The nodes that serve the region since its take-over, and those in whose processes they run. */
  private record StandIns(List<String> names, SimNodes hosts) {}

  SimNodes(Stage stage) {
    this(stage, 0);
  }

  /** The spares' machines run nothing until {@link #startSpare}. */
  SimNodes(Stage stage, int spares) {
    this(stage, stage.firstConfiguration(), spares);
  }

  SimNodes(Stage stage, Configuration first, int spares) {
    this.first = first;
    this.stage = stage;
    size = stage.setup().nodeCount();
    nodes = new Node[size + spares];
    for (int index = 0; index < nodes.length; index++) {
      JournalTap tap = new JournalTap(stage, index);
      stage.world().addMachine().boot(host -> boot(host, tap));
    }
    leaders = new RaftLeaders(stage, this);
    stage.world().checkAlways(leaders::look);
  }

  int size() {
    return size;
  }

  void startSpare() {
    machine(size++).restart();
  }

  /** Its machine runs nothing from now on, and nothing is awaited of it. */
  void switchOff(int index) {
    if (off.add(index)) {
      machine(index).restart();
    }
  }

  /** Gives the machine a backup, marked as {@code cluster restore} does. Raft's logs go back. */
  void restore(int index, Drive.Image backup, long mark) {
    machine(index).disk().restore(backup);
    restoreMarks.put(index, mark);
    leaders.forget();
  }

  /** Its machines run nothing from now on. */
  void burn() {
    burnt = true;
    IntStream.range(0, size).forEach(index -> machine(index).crash());
  }

  boolean isTakenOver() {
    return standIns != null;
  }

  void tapStandInsBy(SimProcess.Taps taps) {
    standInTaps = taps;
  }

  /** From now on these are its nodes. The former ones may run on, but nobody asks them. */
  void replaceBy(List<String> names, SimNodes hosts) {
    standIns = new StandIns(names, hosts);
    size = names.size();
    leaders.forget();
  }

  /** Whether a restore has been taken up since then, and awaits the operator's word. */
  boolean isInDoubt(long sinceMs) {
    Configuration latest = configuration();
    return Restores.doubtSinceMs(latest).isPresent() && latest.audit().getLast().atMs() > sinceMs;
  }

  Machine machine(int index) {
    return stage
        .world()
        .machine(
            standIns == null
                ? stage.machineOf(index)
                : SimProcess.machineOf(standIns.names.get(index)));
  }

  /** The node's process, or null if it is down. */
  @Nullable Node node(int index) {
    if (standIns != null) {
      SimProcess process =
          Objects.requireNonNull(standIns.hosts.processes.get(machine(index).node()));
      Optional<Node> running = process.node(standIns.names.get(index));
      running.ifPresent(node -> nodes[index] = node);
      return running.orElse(null);
    }
    return machine(index).up() && !off.contains(index) ? nodes[index] : null;
  }

  /** A node that is running, for an operator who is refused by the others at once. */
  @Nullable Node anyNode() {
    int drawn = stage.random().nextInt(size);
    return IntStream.range(0, size)
        .mapToObj(i -> node((drawn + i) % size))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The latest configuration that any node has known. */
  Configuration configuration() {
    return Arrays.stream(nodes)
        .filter(Objects::nonNull)
        .map(node -> node.control().current())
        .max(Comparator.comparingLong(Configuration::revision))
        .orElseThrow();
  }

  /** Those of the first squad that is no guest. */
  List<Integer> firstReplicas() {
    return placement().squadReplicas().stream()
        .filter(one -> !one.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  void noteAudit() {
    configuration()
        .audit()
        .forEach(entry -> stage.invariantChecker().note("audit: " + entry.order().action(), entry));
  }

  /** The latest that any node has known. */
  Placement placement() {
    return standIns != null
        ? configuration().placement()
        : Arrays.stream(nodes)
            .filter(Objects::nonNull)
            .map(node -> node.control().current().placement())
            .max(Comparator.comparingLong(Placement::version))
            .orElse(stage.setup().placement());
  }

  /**
   * What keeps a node from serving, or a group from having its placed members; empty if nothing.
   */
  String awaited() {
    Placement placement = placement();
    for (int index = 0; index < size; index++) {
      String awaited = off.contains(index) ? "" : awaitedAt(index, placement);
      if (!awaited.isEmpty()) {
        return "node " + index + " " + awaited;
      }
    }
    return "";
  }

  /** Runs the task if every node serves and every replica has caught up with its peers. */
  void ifWhole(Runnable task) {
    if (!awaited().isEmpty()) {
      return;
    }
    CompletableFuture<Boolean> reconciled = CompletableFuture.completedFuture(true);
    for (int index : IntStream.range(0, size).filter(node -> !off.contains(node)).toArray()) {
      reconciled =
          reconciled.thenCombine(
              Objects.requireNonNull(node(index)).squads().status(),
              (others, own) -> others && own.squads().stream().allMatch(s -> s.reconciled()));
    }
    whenDone(
        reconciled,
        all -> {
          if (all) {
            task.run();
          }
        });
  }

  /** Gives a node's answer to the reader in a step of its own, where a throw ends the run. */
  <T> void whenDone(CompletableFuture<T> answer, Consumer<T> reader) {
    var _ = answer.thenAccept(value -> stage.world().after(0, () -> reader.accept(value)));
  }

  private String awaitedAt(int position, Placement placement) {
    Node node = node(position);
    if (node == null || machine(position).paused()) {
      return "is not running";
    }
    int index = standIns == null ? position : placement.indexOf(standIns.names.get(position));
    if (index < 0 || node.control().current().placement().version() != placement.version()) {
      return "has an old placement";
    }
    if (placement.isAbsent(index)) {
      return "has no vote in its squads";
    }
    Map<String, List<Integer>> placed =
        new TreeMap<>(Map.of("control", placement.controlMembers()));
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      placed.put("shard-" + shard, placement.shardMembers().get(shard));
    }
    placed.values().removeIf(members -> !members.contains(index));
    Stream.concat(node.missionTier().groups().stream(), node.control().member().stream())
        .map(Group::status)
        .filter(status -> status.serving() && status.leader() != Leader.NONE && !status.paired())
        .forEach(
            status ->
                placed.computeIfPresent(
                    status.name(),
                    (_, members) ->
                        Set.copyOf(members).equals(Set.copyOf(status.voters())) ? null : members));
    return placed.isEmpty()
        ? String.join("; ", node.awaited())
        : "is not settled in " + placed + ": " + groupsOf(node);
  }

  private static List<GroupStatus> groupsOf(Node node) {
    return Stream.concat(node.missionTier().groups().stream(), node.control().member().stream())
        .map(Group::status)
        .toList();
  }

  private void boot(SimHost host, JournalTap tap) {
    int index = host.machine().node() - stage.firstMachine();
    if (burnt || (index >= size && standIns == null) || off.contains(index)) {
      return;
    }
    Long mark = restoreMarks.remove(index);
    if (mark != null) {
      RestoreMark.put(host.disk(RestoreMark.FOLDER), mark);
    }
    Setup setup = stage.setup();
    if (first.regionMap().isRegional()) {
      SimProcess.Taps taps =
          (own, name, region, known) ->
              region.equals(first.region())
                  ? tap.around(own)
                  : standInTaps.around(own, name, region, known);
      SimProcess process =
          new SimProcess(host, taps, first, first.placement(), setup.control(), setup.store());
      processes.put(host.machine().node(), process);
      nodes[index] = process.node(first.placement().nodes().get(index).name()).orElse(nodes[index]);
      return;
    }
    Node node = new Node(tap.around(host), host.peers(), ID, first, setup.control(), setup.store());
    host.acceptByFirstFrame(node.squads()::loopFor, node.squads()::accept);
    nodes[index] = node;
  }
}
