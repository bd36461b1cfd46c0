package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import jigsaw.control.placement.NodeChanges;
import jigsaw.wire.Membership;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A node fails as a drain takes a step. The wait counts from the robot's step into a cell, so it
 * includes the time for which nothing can be acknowledged. All times are simulated.
 */
class DrainWaitTest {
  enum Fault {
    KILL,
    CUT,
    PAUSE
  }

  @ParameterizedTest
  @EnumSource
  void aViolationIsPromptWhicheverNodeFailsAtWhicheverStep(Fault fault) {
    for (Membership.State state : Membership.State.values()) {
      for (int victim = 0; victim <= March.NODES; victim++) {
        assertThat(worstWaitMs(state, fault, victim))
            .as("node %d in %s", victim, state)
            .isLessThan(1000);
      }
    }
  }

  /** The shard's leader is drained. The stable state is that after the move. */
  private static long worstWaitMs(Membership.State state, Fault fault, int victim) {
    March march = March.withSpare(0);
    long firstEpoch = march.placement().membership(0).epoch();
    march.order("drain", NodeChanges.drain("n" + march.leader()));
    BooleanSupplier reached =
        () -> {
          Membership squad = march.placement().membership(0);
          return squad.epoch() > firstEpoch && squad.state() == state;
        };
    assertThat(march.world.runUntil(reached, 5000)).isTrue();
    switch (fault) {
      case KILL -> march.world.machine(victim).kill();
      case PAUSE -> march.world.machine(victim).pause();
      case CUT ->
          IntStream.rangeClosed(0, March.NODES)
              .filter(other -> other != victim)
              .forEach(
                  other -> {
                    march.world.network().cut(victim, other);
                    march.world.network().cut(other, victim);
                  });
    }
    return march.worstWaitMs(3000);
  }
}
