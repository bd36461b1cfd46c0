package jigsaw.simulation;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class UnreadableSectorTest {
  private static final long PATIENCE_MS = 20_000;

  @Test
  void aNodeStartsAndRepairsItselfWhicheverFolderCannotBeRead() {
    World world = new World(1);
    Setup setup = LastCopyTest.sixNodes(List.of(2, 3, 4));
    Stage stage = Stage.of(world, ChangeRun.lengthened(setup, new Random(1), 30_000));
    SimNodes cluster = new SimNodes(stage);
    IntStream.range(0, setup.agentCount()).forEach(agent -> new SimRobot(stage, agent));
    world.runFor(12_000);

    // One is in the control group, and the other in the shard.
    for (Machine machine : List.of(cluster.machine(2), cluster.machine(3))) {
      for (String folder : machine.disk().folderNames()) {
        machine.crash();
        machine.disk().spoilFirstSectors(folder);
        machine.restart();
        stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
        world.runFor(1000);
      }
    }

    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
  }
}
