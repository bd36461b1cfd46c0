package jigsaw.evidence.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  @Test
  void backlogsWaitWhileTheirFactsDo() {
    World world = new World(6);
    Scheduler scheduler = new Scheduler(world.addMachine().host().newLoop("stripe"));
    List<Priority> served = new ArrayList<>();
    AtomicBoolean backedUp = new AtomicBoolean(true);
    scheduler.holdBacklogsWhile(backedUp::get);
    for (Priority priority : Priority.values()) {
      scheduler.defer(priority, () -> served.add(priority) ? 1 : 0);
    }
    world.runFor(1000);
    assertThat(served).containsExactly(Priority.LIVE);

    backedUp.set(false);
    scheduler.tick();
    world.runFor(1);
    assertThat(served).containsExactly(Priority.values());
  }

  @Test
  void busyPrioritiesShareTheLoopInOrderAndNoneStarves() {
    World world = new World(6);
    Loop loop = world.addMachine().host().newLoop("stripe");
    Scheduler scheduler = new Scheduler(loop);
    List<Priority> served = new ArrayList<>();
    for (Priority priority : List.of(Priority.BULK, Priority.REPLAY, Priority.LIVE)) {
      for (int job = 0; job < 100; job++) {
        scheduler.defer(
            priority,
            () -> {
              served.add(priority);
              return 100;
            });
      }
    }
    world.runFor(1000);

    assertThat(served).hasSize(300);
    List<Priority> first = served.subList(0, 84);
    assertThat(Stream.of(Priority.values()).map(p -> Collections.frequency(first, p)))
        .containsExactly(64, 16, 4);
  }

  @Test
  void aSliceThatWasKeptWaitingIsLonger() {
    World world = new World(6);
    Machine machine = world.addMachine();
    Loop loop = machine.host().newLoop("stripe");
    Scheduler scheduler = new Scheduler(loop);
    List<Long> ranAtNanos = new ArrayList<>();
    machine.pause();
    for (int job = 0; job < 100; job++) {
      scheduler.defer(
          Priority.REPLAY,
          () -> {
            ranAtNanos.add(loop.monotonicNanos());
            return 1000;
          });
    }
    world.runFor(39);
    machine.resume();
    world.runFor(100);

    assertThat(Collections.frequency(ranAtNanos, ranAtNanos.getFirst())).isEqualTo(20);
    assertThat(Collections.frequency(ranAtNanos, ranAtNanos.getLast())).isEqualTo(1);
  }
}
