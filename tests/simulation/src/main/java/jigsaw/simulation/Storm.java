package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jigsaw.consensus.Group;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.node.roles.Node;

/**
 * Draws faults at random. Each run has its own choice of kinds, pace and durations, because a mix
 * of everything would keep most runs too broken to reach the rarer states.
 */
final class Storm {
  /** Each staged schedule has a share of its own, so that a new one makes no other rarer. */
  private static final int RUNS_FOR_EACH_STAGED = 16;

  private final Stage stage;
  private final SimNodes cluster;
  private final List<SimRobot> robots;
  private final Faults faults;
  private final DiskLosses disks;
  private final MoveFaults moveFaults;
  private final PairFaults pairFaults;
  private final RandomGenerator random;
  private final List<Runnable> kinds = new ArrayList<>();
  private final int meanGapMs;
  private final int longestMs;

  /** The one faulty machine of a mild run, and in any run the only one whose clock steps. */
  private final int unlucky;

  private long leastMs;
  private boolean over;

  Storm(Stage stage, SimNodes cluster, List<SimRobot> robots, Faults faults) {
    this.stage = stage;
    this.cluster = cluster;
    this.robots = robots;
    this.faults = faults;
    random = stage.random();
    disks = new DiskLosses(stage, cluster);
    moveFaults = new MoveFaults(stage, cluster, faults, disks);
    pairFaults = new PairFaults(stage, cluster, faults, disks, this::later);
    meanGapMs = Setup.oneOf(random, 60, 200, 500);
    longestMs = Setup.oneOf(random, 300, 1500, 5000);
    unlucky = random.nextInt(cluster.size());
    choose(robotFaults(), 3);
    if (stage.setup().severity() != Setup.Severity.NONE) {
      choose(machineFaults(), 2);
    }
    if (stage.setup().severity() == Setup.Severity.ANYTHING) {
      choose(clusterFaults(), 2);
      List<Runnable> staged =
          List.of(
              this::outvote,
              this::wearAway,
              this::forgetANewVoter,
              pairFaults::leaveOutThePartner,
              pairFaults::leaveOutThePartner);
      int drawn = random.nextInt(RUNS_FOR_EACH_STAGED);
      if (drawn >= RUNS_FOR_EACH_STAGED / 2) {
        later(0, moveFaults::begin);
      } else if (drawn < staged.size()) {
        later(random.nextInt(1000), staged.get(drawn));
        leastMs = 6500;
        kinds.clear();
        choose(robotFaults(), 3);
      }
    }
  }

  void begin() {
    stage.world().after(random.nextInt(2 * meanGapMs), this::strike);
  }

  /** A staged sequence of faults needs this long to play out. */
  long leastMs() {
    return leastMs;
  }

  boolean mayHaveLeftDamageBeside(int node) {
    return disks.mayHideDamageBeside(node);
  }

  PairFaults pairFaults() {
    return pairFaults;
  }

  void end() {
    over = true;
    moveFaults.end();
  }

  private void strike() {
    if (!over && !kinds.isEmpty()) {
      if (random.nextInt(4) == 0) {
        disks.backUp(node());
      }
      kinds.get(random.nextInt(kinds.size())).run();
      begin();
    }
  }

  private void choose(List<Runnable> from, int oneIn) {
    from.stream().filter(_ -> random.nextInt(oneIn) == 0).forEach(kinds::add);
  }

  private List<Runnable> robotFaults() {
    return List.of(
        () -> faults.jam(robot().machine(), ms()),
        () -> faults.deafen(robot().machine(), ms()),
        () -> faults.resetLinks(robot().machine()),
        () ->
            faults.cutMachines(
                robot().machine().node(), stage.machineOf(random.nextInt(cluster.size())), ms()),
        () -> faults.stepRobotClock(robot(), ms()),
        () -> faults.stallDisk(robot().machine(), ms()),
        () -> stopSomehow(robot().machine()));
  }

  private void stopSomehow(Machine machine) {
    switch (random.nextInt(6)) {
      case 0 -> faults.kill(machine, ms());
      case 1 -> faults.losePower(machine, ms());
      case 2 -> faults.failSync(machine, ms());
      case 3 -> faults.fillDisk(machine, ms());
      default -> faults.losePowerInMidWrite(machine, ms());
    }
  }

  private List<Runnable> machineFaults() {
    return List.of(
        () -> faults.losePower(machine(), ms()),
        () -> faults.kill(machine(), ms()),
        () -> faults.losePowerInMidWrite(machine(), ms()),
        () -> faults.pause(machine(), ms()),
        () -> faults.stallDisk(machine(), ms()),
        () -> faults.failSync(machine(), ms()),
        () -> faults.fillDisk(machine(), ms()),
        () -> faults.isolate(node(), true, true, ms()),
        this::cutOneWay,
        () -> faults.stepNodeClock(cluster.machine(unlucky), ms()),
        () -> loseDisk(node(), disks::empty),
        () -> loseDisk(node(), disks::rollBack),
        () -> loseDisk(node(), disks::flipBits));
  }

  private List<Runnable> clusterFaults() {
    return List.of(
        () -> faults.cut(node(), node(), ms()),
        () -> faults.dropTopic(node(), ms()),
        () -> faults.weather(weather(), ms()),
        this::blackOut,
        this::outvote);
  }

  private void cutOneWay() {
    boolean outgoing = random.nextBoolean();
    faults.isolate(node(), outgoing, !outgoing, ms());
  }

  private void loseDisk(int node, IntConsumer how) {
    if (disks.allows(node)) {
      how.accept(node);
      faults.holdDown("down with a lost disk", cluster.machine(node), ms());
    }
  }

  private Network.Weather weather() {
    return new Network.Weather(
        Setup.oneOf(random, 100, 5000, 20_000),
        Setup.oneOf(random, 100, 20_000),
        random.nextDouble(0.3),
        random.nextDouble(0.2),
        random.nextDouble(0.3));
  }

  private void blackOut() {
    stage.invariantChecker().note("blackout", "");
    IntStream.range(0, cluster.size())
        .forEach(node -> faults.losePower(cluster.machine(node), ms()));
  }

  /** One node lags; then another forgets, just as the only one that remembers is cut off. */
  private void outvote() {
    int[] three = random.ints(0, cluster.size()).distinct().limit(3).toArray();
    long lagMs = random.nextLong(200, 1500);
    disks.backUp(three[1]);
    faults.isolate(three[0], true, true, lagMs);
    later(
        lagMs + 1,
        () -> {
          if (disks.allows(three[1])) {
            stage.invariantChecker().note("forgetful majority", Arrays.toString(three));
            faults.isolate(three[2], true, true, 1000 + ms());
            disks.rollBack(three[1]);
          }
        });
  }

  /**
   * The two replicas that hold some evidence fall silent in turn, before either has passed it on.
   */
  private void wearAway() {
    List<Integer> three = new ArrayList<>(cluster.firstReplicas());
    Collections.shuffle(three, random);
    long replacedMs = Math.min(2000, stage.setup().control().replaceAfterMs()) + 600;
    faults.dropTopic(three.get(0), false, "squad-", 400 + replacedMs);
    later(
        400,
        () -> {
          faults.isolate(three.get(1), true, true, 3 * replacedMs);
          faults.dropTopic(three.get(2), true, "squad-", replacedMs);
        });
    later(
        400 + replacedMs,
        () -> {
          stage.invariantChecker().note("two holders fall silent", three);
          faults.isolate(three.get(2), true, true, 2 * replacedMs);
        });
  }

  /** A node is replaced, and a leader forgets what it has decided with the newcomer alone. */
  private void forgetANewVoter() {
    faults.isolate(random.nextInt(cluster.size()), true, true, 6000);
    awaitTwoVoters();
  }

  private void awaitTwoVoters() {
    for (int node = 0; node < cluster.size(); node++) {
      Node running = cluster.node(node);
      for (Group group : running == null ? List.<Group>of() : running.missionTier().groups()) {
        List<Integer> voters = group.status().voters();
        if (group.leading() && voters.size() == 2) {
          int leader = node;
          later(random.nextInt(200), () -> forgetLater(leader, voters));
          return;
        }
      }
    }
    later(10, this::awaitTwoVoters);
  }

  private void forgetLater(int leader, List<Integer> voters) {
    long apartMs = random.nextLong(500, 1500);
    disks.backUp(leader);
    voters.stream()
        .filter(node -> node != leader)
        .forEach(node -> faults.isolate(node, true, true, apartMs));
    later(
        apartMs + 1,
        () -> {
          if (disks.allows(leader)) {
            stage.invariantChecker().note("old disk amid a change of voters", voters);
            IntStream.range(0, cluster.size())
                .filter(node -> !voters.contains(node))
                .forEach(node -> faults.isolate(node, true, true, 1000 + ms()));
            disks.rollBack(leader);
          }
        });
  }

  private void later(long delayMs, Runnable fault) {
    stage
        .world()
        .after(
            delayMs,
            () -> {
              if (!over) {
                fault.run();
              }
            });
  }

  private long ms() {
    return random.nextLong(1, random.nextBoolean() ? longestMs : longestMs / 8);
  }

  private int node() {
    boolean mild = stage.setup().severity() == Setup.Severity.ONE_MACHINE;
    return mild ? unlucky : random.nextInt(cluster.size());
  }

  private Machine machine() {
    return cluster.machine(node());
  }

  private SimRobot robot() {
    return robots.get(random.nextInt(robots.size()));
  }
}
