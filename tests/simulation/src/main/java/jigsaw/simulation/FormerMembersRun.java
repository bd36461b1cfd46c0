package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.control.admin.Outcome;
import jigsaw.host.Disk;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;

/**
 * One seed's run in which a shard moves to two other nodes, and is then placed on its first three
 * again. One of those has missed it all, and the other two have lost their logs. They must not
 * start a second group, and must rejoin the first once they can reach it.
 */
final class FormerMembersRun {
  private static final long LENGTH_MS = 26_000;
  private static final long PATIENCE_MS = 20_000;
  private static final int NODES = 5;
  private static final String GROUP = "shard-0";
  private static final String RAFT = "raft-" + GROUP;

  private final World world;
  private final Random random;
  private final Stage stage;
  private final SimNodes cluster;
  private final OrderSender orders;

  /** The shard's messages pass only between two of these, or between two others. */
  private List<Integer> apart = List.of();

  private FormerMembersRun(long seed) {
    world = new World(seed);
    random = new Random(world.random().nextLong());
    Setup setup =
        Stream.generate(() -> RevocationRun.patient(random))
            .filter(drawn -> drawn.nodeCount() == NODES)
            .findFirst()
            .orElseThrow();
    stage = Stage.of(world, ChangeRun.lengthened(setup, random, LENGTH_MS));
    cluster = new SimNodes(stage);
    orders = new OrderSender(stage, cluster, () -> {});
    IntStream.range(0, setup.agentCount()).forEach(agent -> new SimRobot(stage, agent));
    new FeedReader(stage, cluster, new Shown(stage), true);
    world
        .network()
        .dropIf(
            (from, to, topic, _) ->
                topic.startsWith(RAFT) && apart.contains(from) != apart.contains(to));
  }

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    return new FormerMembersRun(seed).run();
  }

  private Simulation.Result run() {
    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
    List<Integer> first = new ArrayList<>(cluster.placement().shardMembers().getFirst());
    Collections.shuffle(first, random);
    int stayer = first.getFirst();
    List<Integer> next =
        IntStream.range(0, NODES).filter(n -> n == stayer || !first.contains(n)).boxed().toList();

    apart = List.of(first.getLast());
    place("away", next);
    stage.await(
        Invariant.REDUNDANCY_RETURNS,
        PATIENCE_MS,
        () -> hasVoters(stayer, next) ? "" : "the shard has not moved");
    world.runFor(random.nextInt(500, 2000));

    apart = first;
    first.subList(0, 2).forEach(this::loseLog);
    place("back", first);
    world.runFor(5000);
    stage.invariantChecker().note("former members meet", first);

    apart = List.of();
    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private void place(String id, List<Integer> members) {
    orders.give(
        id,
        (current, _) -> {
          Placement now = current.placement();
          List<List<Integer>> shards = new ArrayList<>(now.shardMembers());
          shards.set(0, members);
          Placement next =
              new Placement(
                  now.version() + 1,
                  now.nodes(),
                  now.stripes(),
                  now.squadReplicas(),
                  shards,
                  now.controlMembers(),
                  now.shardOfPlace());
          return new Outcome(current.withPlacement(next), List.of());
        },
        _ -> {});
    stage.await(Invariant.NOTHING_IS_DROPPED, PATIENCE_MS, orders::awaited);
  }

  private boolean hasVoters(int node, List<Integer> voters) {
    return Objects.requireNonNull(cluster.node(node)).groupStatuses().stream()
        .anyMatch(
            group ->
                group.name().equals(GROUP)
                    && Set.copyOf(group.voters()).equals(Set.copyOf(voters)));
  }

  private void loseLog(int node) {
    Disk disk = cluster.machine(node).host().disk(RAFT);
    disk.list().forEach(disk::delete);
    disk.syncFolder();
    cluster.machine(node).restart();
  }
}
