package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.control.placement.NodeChanges;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;

/**
 * One seed's run in which two members of a shard decide while the third lags. Then one of the two
 * is revoked, and the other comes back with an old disk. The shard may wait for ever, but no reader
 * may be shown less than before, or anything else.
 */
final class OldDiskRun {
  private static final long LENGTH_MS = 26_000;
  private static final long PATIENCE_MS = 20_000;
  private static final long POLL_MS = 250;

  private OldDiskRun() {}

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    World world = new World(seed);
    Random random = new Random(world.random().nextLong());
    Stage stage =
        Stage.of(world, ChangeRun.lengthened(RevocationRun.patient(random), random, LENGTH_MS));
    SimNodes cluster = new SimNodes(stage);
    IntStream.range(0, stage.setup().agentCount()).forEach(agent -> new SimRobot(stage, agent));
    Faults faults = new Faults(stage, cluster, new Supervisor(stage));
    ShutOut shutOut = new ShutOut(stage, cluster);
    world
        .network()
        .dropIf((from, to, topic, _) -> faults.drops(from, to, topic) || shutOut.drops(from, to));
    Shown shown = new Shown(stage);
    new FeedReader(stage, cluster, shown, true);
    Poller poller = new Poller(stage, cluster, shown);
    OrderSender orders = new OrderSender(stage, cluster, () -> {});
    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);

    List<Integer> members = new ArrayList<>(cluster.placement().shardMembers().getFirst());
    Collections.shuffle(members, random);
    Drive disk = cluster.machine(members.get(1)).disk();
    Drive.Image old = disk.image();
    faults.dropTopic(members.get(2), false, "raft-shard", LENGTH_MS);
    pollFor(random.nextInt(2000, 8000), stage, poller);
    orders.give("leave", NodeChanges.revoke("n" + members.getFirst()), _ -> {});
    stage.await(Invariant.NOTHING_IS_DROPPED, PATIENCE_MS, orders::awaited);
    cluster.switchOff(members.getFirst());
    if (random.nextInt(3) == 0) {
      old = disk.image();
      faults.mend();
      pollFor(random.nextInt(1500), stage, poller);
    }
    disk.restore(old);
    faults.mend();
    pollFor(6000, stage, poller);

    boolean waits = !RevokedGates.waiting(cluster).isEmpty();
    stage.invariantChecker().note(waits ? "an old disk waits" : "an old disk serves", members);
    cluster.noteAudit();
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private static void pollFor(long spanMs, Stage stage, Poller poller) {
    for (long doneMs = 0; doneMs < spanMs; doneMs += POLL_MS) {
      poller.poll(_ -> {});
      stage.world().runFor(POLL_MS);
    }
  }
}
