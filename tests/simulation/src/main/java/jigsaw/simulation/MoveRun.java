package jigsaw.simulation;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.host.sim.World;

/**
 * One seed's run in which squads always move, and every fault aims at a step of a move. It checks
 * the evidence alone, which makes it several times cheaper than a {@link ChangeRun}. One seed in a
 * hundred is a {@link FormerMembersRun} instead.
 */
final class MoveRun {
  private static final long LENGTH_MS = 16_000;
  private static final long PATIENCE_MS = 20_000;

  private MoveRun() {}

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    return seed % 100 == 99 ? FormerMembersRun.run(seed) : moveSquads(seed);
  }

  private static Simulation.Result moveSquads(long seed) {
    World world = new World(seed);
    Random random = new Random(world.random().nextLong());
    Stage stage =
        Stage.of(world, ChangeRun.lengthened(severe(random).shipping(seed), random, LENGTH_MS));
    SimNodes cluster = new SimNodes(stage, SimNodes.MOST_SPARES);
    List<SimRobot> robots =
        IntStream.range(0, stage.setup().agentCount())
            .mapToObj(i -> new SimRobot(stage, i))
            .toList();
    Faults faults = new Faults(stage, cluster, new Supervisor(stage));
    world.network().dropIf((from, to, topic, _) -> faults.drops(from, to, topic));
    DiskLosses disks = new DiskLosses(stage, cluster);
    MoveFaults moveFaults = new MoveFaults(stage, cluster, faults, disks);
    OrderSender orders = new OrderSender(stage, cluster, () -> {});
    NodeOrders nodeOrders = new NodeOrders(stage, cluster, orders);

    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
    nodeOrders.addAndMove();
    moveFaults.begin();
    new MemberCopies(stage, cluster).watch();
    while (world.wallMs() < stage.mission().endsMs()) {
      int agent = random.nextInt(robots.size());
      new EvidenceQuery(stage, cluster, random.nextInt(cluster.size()), agent, () -> {})
          .readFrom(1);
      world.runFor(random.nextInt(1, 300));
    }
    moveFaults.end();
    faults.mend();

    stage.await(Invariant.NOTHING_IS_DROPPED, PATIENCE_MS, orders::awaited);
    for (int drained : nodeOrders.awaitDrained(PATIENCE_MS)) {
      stage.invariantChecker().note("node drained", drained);
      faults.losePower(cluster.machine(drained), 3 * PATIENCE_MS);
    }
    stage.await(
        Invariant.NOTHING_IS_DROPPED,
        PATIENCE_MS,
        () -> robots.stream().allMatch(SimRobot::finished) ? "" : "an agent has not finished");
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    cluster.noteAudit();
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  static Setup severe(Random random) {
    Setup drawn = Setup.draw(random);
    return new Setup(
        drawn.rulebook(),
        drawn.actions(),
        drawn.placement(),
        drawn.control(),
        drawn.store(),
        Setup.Severity.ANYTHING);
  }
}
