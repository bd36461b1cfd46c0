package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.consensus.SimCluster;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The group moves from 0, 1 and 2 to 0, 3 and 4, and is then placed on the first three again. Node
 * 2 has missed it all, 1 has since lost the disk that it no longer needed, and now 0 loses its own.
 */
class FormerMembersTest {
  private final SimCluster cluster = new SimCluster(1, 1000);
  private final World world = cluster.world;

  @ParameterizedTest
  @CsvSource({"EMPTY, false", "OLD, false", "EMPTY, true", "OLD, true"})
  void theyStartNoSecondGroup(String disk, boolean allForget) {
    cluster.addMachine();
    cluster.addMachine();
    assertThat(cluster.commit(5)).isTrue();
    world.runFor(500);
    Drive.Image old = world.machine(0).disk().image();
    world.network().isolate(2);
    world.runFor(1000);
    cluster.place(List.of(0, 3, 4));
    assertThat(
            world.runUntil(
                () -> cluster.group(0).status().voters().equals(List.of(0, 3, 4)), 10_000))
        .isTrue();
    assertThat(cluster.commit(5)).isTrue();

    world.network().heal();
    world.network().dropIf((from, to, _, _) -> from < 3 != to < 3 || from == 0 || to == 0);
    for (int node = 1; node <= (allForget ? 2 : 1); node++) {
      world.machine(node).disk().wipe();
    }
    if (disk.equals("OLD")) {
      world.machine(0).disk().restore(old);
    } else {
      world.machine(0).disk().wipe();
    }
    cluster.placement = new TargetMembers(3, SimCluster.FOUNDERS);
    world.machine(1).restart();
    world.machine(0).restart();
    if (allForget) {
      world.machine(2).restart();
    }
    world.network().dropIf((from, to, _, _) -> from < 3 != to < 3);
    world.runFor(5000);

    assertThat(List.of(0, 1, 2)).noneMatch(node -> cluster.group(node).leading());
    assertThat(cluster.group(0).status().awaited()).containsExactly(3, 4);
    world.network().dropIf((_, _, _, _) -> false);
    cluster.place(SimCluster.FOUNDERS);
    assertThat(world.runUntil(() -> cluster.allCaughtUp(10), 20_000)).isTrue();
    assertThat(cluster.commit(1)).isTrue();
    assertThat(cluster.broken).isEmpty();
  }
}
