package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry is committed on X and Y while Z lags. Then Y loses its disk, and X is away. */
class GateTest {
  private final SimCluster cluster = new SimCluster(1, 1_000);
  private final World world = cluster.world;
  private final int x = cluster.awaitLeader();
  private final int y = (x + 1) % 3;
  private final int z = (x + 2) % 3;
  private final Drive.Image oldDiskOfY = world.machine(y).disk().image();

  @BeforeEach
  void commitWithoutZ() {
    world.runFor(500);
    world.network().isolate(z);
    assertThat(cluster.commit(5)).isTrue();
    world.machine(x).pause();
    world.machine(y).crash();
    world.runFor(10);
    world.network().heal();
  }

  @Test
  void aWipedNodeDoesNotVote() {
    world.machine(y).disk().wipe();
    assertWaitsForX();
  }

  @Test
  void aNodeWithAnOldDiskDoesNotVote() {
    world.machine(y).disk().restore(oldDiskOfY);
    assertWaitsForX();
  }

  @Test
  void aNodeWithADamagedLogDoesNotVote() {
    world.machine(y).disk().flipBit("raft-g", "log", 9);
    assertWaitsForX();
  }

  @Test
  void withoutTheGateAWipedNodeVotesAndTheEntriesAreLost() {
    cluster.skipGate = true;
    world.machine(y).disk().wipe();
    world.machine(y).restart();
    assertThat(cluster.commit(1)).isTrue();
    assertThat(cluster.broken).contains("a committed entry changed");
  }

  @Test
  void theOverrideEndsTheWaitAndSaysWhatMayBeLost() {
    world.machine(x).crash();
    world.machine(y).restart();
    world.runFor(2_000);
    List<String> said = new ArrayList<>();
    cluster.group(y).overrideGate(said::add);
    cluster.group(z).overrideGate(said::add);
    assertThat(cluster.commit(1)).isTrue();
    assertThat(said)
        .anyMatch(text -> text.contains("from n" + (x + 1)) && text.contains("are lost"))
        .anyMatch(text -> text.contains("nothing was done"));

    world.machine(x).restart();
    assertThat(world.runUntil(() -> cluster.allCaughtUp(6), 5_000)).isTrue();
    assertThat(cluster.broken).isEmpty();
  }

  private void assertWaitsForX() {
    world.machine(y).restart();
    assertThat(cluster.commit(1)).isFalse();
    cluster.read(y);
    cluster.read(z);
    world.runFor(3_000);
    assertThat(cluster.readsServed).isZero();
    GroupStatus status = cluster.group(y).status();
    assertThat(status.serving()).isFalse();
    assertThat(status.awaited()).containsExactly(x);
    assertThat(status.waitingFor()).contains("from n" + (x + 1));

    world.machine(x).resume();
    world.runFor(2_000);
    assertThat(cluster.commit(1)).isTrue();
    assertThat(world.runUntil(() -> cluster.allCaughtUp(6), 5_000)).isTrue();
    assertThat(cluster.broken).isEmpty();
  }
}
