package jigsaw.simulation;

import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;

/** What the actors and the checks of one run share. */
record Stage(World world, Setup setup, Referee referee, Copies copies, List<SentLog> logs) {
  static Stage of(long seed) {
    World world = new World(seed);
    return of(world, Setup.draw(new Random(world.random().nextLong())));
  }

  static Stage of(World world, Setup setup) {
    world.onlyRecordFailures();
    Referee referee = new Referee(world);
    Copies copies = new Copies(setup.mission(), setup.nodeCount());
    List<SentLog> logs =
        IntStream.range(0, setup.agentCount())
            .mapToObj(agent -> new SentLog(agent, setup.mission(), world, referee, copies))
            .toList();
    return new Stage(world, setup, referee, copies, logs);
  }

  RandomGenerator random() {
    return world.random();
  }

  Mission mission() {
    return setup.mission();
  }

  /** The time since the run began. */
  long elapsedMs() {
    return world.nowMicros() / 1000;
  }
}
