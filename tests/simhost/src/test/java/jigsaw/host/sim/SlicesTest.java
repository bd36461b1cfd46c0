package jigsaw.host.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import jigsaw.host.Slices;
import org.junit.jupiter.api.Test;

class SlicesTest {
  private final World world = new World(1);
  private final List<String> steps = new ArrayList<>();

  /** A scan that queued itself as a task kept a real loop from its sockets for 130 ms. */
  @Test
  void longJobsTakeTurnsAndLeaveTheLoopIdleInBetween() {
    Slices slices = new Slices(world.addMachine().boot(_ -> {}).host().newLoop("shard"));
    slices.repeat(() -> step("first"));
    slices.repeat(() -> step("second"));

    world.runFor(2);
    assertThat(steps).contains("first", "second").hasSizeLessThan(2100);

    world.runFor(100);
    assertThat(steps).hasSize(4000);
  }

  private boolean step(String job) {
    steps.add(job);
    return Collections.frequency(steps, job) < 2000;
  }
}
