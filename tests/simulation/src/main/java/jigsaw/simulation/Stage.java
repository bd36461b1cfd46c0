package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;

/**
 * What the actors and the checks of one run share, or of one region in it.
 *
 * @param firstMachine that of its first node
 */
record Stage(
    World world,
    Setup setup,
    InvariantChecker invariantChecker,
    Copies copies,
    List<SentLog> logs,
    int firstMachine) {
  private static final long LOOK_EVERY_MS = 100;

  static Stage of(long seed) {

    World world = new World(seed);
    return of(world, Setup.draw(new Random(world.random().nextLong())).forSeed(seed));
  }

  static Stage of(World world, Setup setup) {
    world.onlyRecordFailures();
    givePrograms(world);
    return of(world, setup, new InvariantChecker(world), 0);
  }

  /** Each program learns the format in use for itself, as a process does. */
  static void givePrograms(World world) {
    Map<SimHost, Release> programs = new WeakHashMap<>();
    int newest = Release.current().newestFormat();
    world.runProgramsBy(
        (host, code) ->
            programs.computeIfAbsent(host, _ -> new Release(Release.NAME, newest)).run(code));
  }

  /** For a region whose nodes are the next machines to be added. */
  Stage ofRegion(Setup slice) {
    return of(world, slice, invariantChecker, world.machines().size());
  }

  private static Stage of(
      World world, Setup setup, InvariantChecker invariantChecker, int firstMachine) {
    Copies copies = new Copies(setup.mission(), setup.nodeCount() + SimNodes.MOST_SPARES);
    List<SentLog> logs =
        IntStream.range(0, setup.agentCount())
            .mapToObj(agent -> new SentLog(agent, setup.mission(), world, invariantChecker, copies))
            .collect(Collectors.toCollection(ArrayList::new));
    return new Stage(world, setup, invariantChecker, copies, logs, firstMachine);
  }

  Stage with(Setup other) {
    return new Stage(world, other, invariantChecker, copies, logs, firstMachine);
  }

  int machineOf(int node) {
    return firstMachine + node;
  }

  RandomGenerator random() {
    return world.random();
  }

  Mission mission() {
    return setup.mission();
  }

  Configuration firstConfiguration() {
    return FormatSetting.forNewCluster(new Configuration(mission(), setup.placement()));
  }

  /** Ends a seed's story with the mission and every log. */
  void noteHistory(Mission latest) {
    invariantChecker.note("mission", latest);
    for (int agent = 0; agent < logs.size(); agent++) {
      for (Event event : logs.get(agent).events().values()) {
        invariantChecker.note("event", agent + " " + event);
      }
    }
  }

  /** Runs until nothing is awaited, and breaks the invariant if that takes too long. */
  void await(Invariant invariant, long patienceMs, Supplier<String> awaited) {
    long deadlineMs = elapsedMs() + patienceMs;
    for (String what = awaited.get(); !what.isEmpty(); what = awaited.get()) {
      if (elapsedMs() > deadlineMs) {
        invariantChecker.broken(invariant, "after %d ms, %s", patienceMs, what);
      }
      world.runFor(LOOK_EVERY_MS);
    }
  }

  /** The time since the run began. */
  long elapsedMs() {
    return world.nowMicros() / 1000;
  }
}
