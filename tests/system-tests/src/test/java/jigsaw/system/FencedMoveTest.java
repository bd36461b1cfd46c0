package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.control.placement.NodeChanges;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In the joint state only two nodes vote, so a fault then stops the squad until the move retreats.
 */
@Tag("slow")
@BeforeAndAfterFinalize
class FencedMoveTest {
  private static final int SPARE = 3;

  @ParameterizedTest
  @ValueSource(strings = {"kill", "crash", "pause", "cut"})
  void aNodeThatFailsAsADrainIsFencedHoldsEvidenceOnlyUntilTheRetreat(String fault) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 12); seed++) {
      SimulatedOperations cluster = new SimulatedOperations(seed);
      cluster.order(0, NodeChanges.add(SimulatedOperations.at(SPARE)));
      cluster.boot(SPARE);
      cluster.world.runFor(3000);
      int leaver = seed % 3;
      int victim = seed % 4;
      cluster.order(0, NodeChanges.drain("n" + leaver));
      cluster.await(() -> isFenced(cluster.node(victim).control().current().placement()));

      switch (fault) {
        case "kill" -> cluster.world.machine(victim).kill();
        case "crash" -> cluster.world.machine(victim).crash();
        case "pause" -> cluster.world.machine(victim).pause();
        default ->
            cluster.world.network().dropIf((from, to, _, _) -> from == victim || to == victim);
      }

      assertThat(longestWaitMs(cluster)).as("seed %d", seed).isLessThan(3500);
    }
  }

  private static boolean isFenced(Placement placement) {
    return placement.memberships().values().stream()
        .anyMatch(move -> move.state() == Membership.State.JOINT);
  }

  /** The longest time in the next 15 s for which some agent got nothing acknowledged. */
  private static long longestWaitMs(SimulatedOperations cluster) {
    long[] sizes = new long[Posts.CREW];
    long[] waitsMs = new long[Posts.CREW];
    long longestMs = 0;
    for (int step = 0; step < 150; step++) {
      cluster.world.runFor(100);
      for (int agent = 0; agent < Posts.CREW; agent++) {
        long size = cluster.acknowledgedOf(agent).size();
        waitsMs[agent] = size > sizes[agent] ? 0 : waitsMs[agent] + 100;
        sizes[agent] = size;
        longestMs = Math.max(longestMs, waitsMs[agent]);
      }
    }
    return longestMs;
  }
}
