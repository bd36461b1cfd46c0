package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import jigsaw.node.roles.Node;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run of the whole system: a storm, progress under lingering faults, and a judgement.
 */
public final class Simulation {
  private static final long PATIENCE_MS = 20_000;
  private static final long FOR_GOOD_MS = 3_600_000;

  /**
   * A run that kept every invariant.
   *
   * @param fingerprint a hash of every step's time and every message
   * @param counts how often each fault and each outcome came about
   */
  public record Result(long fingerprint, long elapsedMs, Map<String, Long> counts) {}

  private final Stage stage;
  private final World world;
  private final RandomGenerator random;
  private final SimNodes cluster;
  private final List<SimRobot> robots;
  private final Faults faults;
  private final List<FeedReader> readers;
  private final Poller poller;
  private final ReportedSeals seals;
  private @Nullable Cursor end;

  private Simulation(long seed) {
    stage = Stage.of(seed);
    world = stage.world();
    random = stage.random();
    stage.invariantChecker().note("seed", seed + ": " + stage.setup());
    cluster = new SimNodes(stage);
    robots =
        IntStream.range(0, stage.setup().agentCount())
            .mapToObj(i -> new SimRobot(stage, i))
            .toList();
    faults = new Faults(stage, cluster, new Supervisor(stage));
    Shown shown = new Shown(stage);
    readers =
        List.of(
            new FeedReader(stage, cluster, shown, false),
            new FeedReader(stage, cluster, shown, true));
    poller = new Poller(stage, cluster, shown);
    seals = new ReportedSeals(stage);
    ReportTap reports = new ReportTap(stage, seals);
    world
        .network()
        .dropIf(
            (from, to, topic, message) -> {
              reports.see(from, topic, message);
              return faults.drops(from, to, topic);
            });
  }

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  public static Result run(long seed) {
    return new Simulation(seed).run();
  }

  private Result run() {
    varyMachines();
    query();
    Storm storm = new Storm(stage, cluster, robots, faults);
    long servingMs = weather(storm);
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    faults.mend();
    long promptFromMs =
        stage.setup().severity() == Setup.Severity.ANYTHING ? world.wallMs() : servingMs;
    promptFromMs = Math.max(promptFromMs, lingerAndProgress(storm));
    faults.mend();
    settle(robots);
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    List<Verdict> finals = settle(robots);
    awaitReaders();
    robots.forEach(SimRobot::checkActions);
    poller.checkRollups();
    new FinalCheck(stage, seals, faults.nodeClocksWereWrong())
        .judge(promptFromMs, readers, poller.polls(), finals);
    stage.invariantChecker().throwIfBroken();
    if (cluster.placement().version() > 1) {
      stage.invariantChecker().note("replacement", cluster.placement());
    }
    if (random.nextInt(8) == 0) {
      meetTwin();
    }
    return result();
  }

  private Result result() {
    return new Result(world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private void varyMachines() {
    boolean faulty = stage.setup().severity() != Setup.Severity.NONE;
    for (Machine machine : world.machines()) {
      machine.disk().syncTime(100, faulty ? Setup.oneOf(random, 400, 400, 4000, 20_000) : 400);
      machine
          .radio()
          .delay(Setup.oneOf(random, 200, 200, 30_000), Setup.oneOf(random, 100, 10_000));
    }
    if (faulty && random.nextInt(4) == 0) {
      faults.driftClocks();
    }
  }

  /** Operators ask all the time, whatever is broken. */
  private void query() {
    switch (random.nextInt(4)) {
      case 0 -> poller.poll(_ -> {});
      case 1 -> poller.rollUp();
      default -> {
        int agent = random.nextInt(robots.size());
        new EvidenceQuery(stage, cluster, random.nextInt(cluster.size()), agent, () -> {})
            .readFrom(1);
      }
    }
    world.after(random.nextInt(400), this::query);
  }

  /** Returns the time at which the storm began. */
  private long weather(Storm storm) {
    boolean severe = stage.setup().severity() == Setup.Severity.ANYTHING;
    if (!severe || random.nextInt(8) > 0) {
      await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    }
    long servingMs = world.wallMs();
    long missionMs = stage.mission().endsMs() - World.START_MS;
    storm.begin();
    world.runFor(Math.max(storm.leastMs(), random.nextLong(missionMs / 3, missionMs)));
    storm.end();
    faults.mend();
    stage.invariantChecker().note("storm ends", "");
    // A backlog is left for the cluster that is faulty again.
    robots.stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(r -> faults.jam(r.machine(), FOR_GOOD_MS));
    world.runFor(Math.max(0, faults.stalledUntilMs() - world.wallMs()));
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    return servingMs;
  }

  /**
   * Always answering Unknown would be safe, so some faults stay until all else is decided. Returns
   * the time until which a second node was down, or 0.
   */
  private long lingerAndProgress(Storm storm) {
    boolean twoCopiesInDoubt = false;
    long twoDownUntilMs = 0;
    if (stage.setup().severity() != Setup.Severity.NONE) {
      Machine machine = cluster.machine(random.nextInt(cluster.size()));
      int fault = random.nextInt(8);
      switch (fault) {
        case 0 -> faults.losePower(machine, FOR_GOOD_MS);
        case 1 -> faults.kill(machine, FOR_GOOD_MS);
        case 2 -> faults.pause(machine, FOR_GOOD_MS);
        case 3 -> faults.isolate(machine.node(), true, true, FOR_GOOD_MS);
        case 4 -> faults.isolate(machine.node(), true, false, FOR_GOOD_MS);
        case 5 -> faults.isolate(machine.node(), false, true, FOR_GOOD_MS);
        case 6 -> faults.slowDisk(machine, FOR_GOOD_MS);
        default -> faults.weather(Network.Weather.STORMY, FOR_GOOD_MS);
      }
      // If the damaged node is the one that is away, two sound replicas can still answer.
      twoCopiesInDoubt = fault <= 5 && storm.mayHaveLeftDamageBeside(machine.node());
      if (fault <= 4
          && stage.setup().severity() == Setup.Severity.ANYTHING
          && random.nextBoolean()
          && storm.pairFaults().restartBeside(machine.node(), PATIENCE_MS)) {
        twoDownUntilMs = world.wallMs();
      }
    }
    List<SimRobot> heard = new ArrayList<>(robots);
    if (random.nextInt(4) == 0) {
      faults.jam(heard.remove(random.nextInt(heard.size())).machine(), FOR_GOOD_MS);
    }
    settle(heard, twoCopiesInDoubt ? SimRobot::finishedButForAsking : SimRobot::finished);
    stage.invariantChecker().note("progress under faults", "");
    return twoDownUntilMs;
  }

  private List<Verdict> settle(List<SimRobot> heard) {
    return settle(heard, SimRobot::finished);
  }

  /** Runs until these robots have finished and no verdict waits but for another. */
  private List<Verdict> settle(List<SimRobot> heard, Predicate<SimRobot> finished) {
    world.runFor(Math.max(0, stage.mission().endsMs() - world.wallMs()));
    await(
        Invariant.NOTHING_IS_DROPPED,
        () ->
            heard.stream()
                .filter(finished.negate())
                .map(robot -> "agent " + robot.index() + " has not finished")
                .collect(Collectors.joining(", ")));
    Set<Integer> agents = heard.stream().map(SimRobot::index).collect(Collectors.toSet());
    ProgressCheck progress = new ProgressCheck(stage.mission(), agents);
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> {
          if (!progress.awaited().isEmpty()) {
            poller.poll(progress::take);
          }
          return progress.awaited();
        });
    return progress.verdicts();
  }

  private void awaitReaders() {
    end = null;
    await(
        Invariant.FEED_IS_WRITTEN_ONCE,
        () -> {
          Cursor known = end;
          if (known != null) {
            return readers.stream().allMatch(r -> r.hasReached(known)) ? "" : "a reader is behind";
          }
          Node node = Objects.requireNonNull(cluster.anyNode());
          cluster.whenDone(node.missionTier().queries().now(), cursor -> end = cursor);
          return "no node knows the feed's end";
        });
  }

  private void meetTwin() {
    int agent = random.nextInt(robots.size());
    if (stage.logs().get(agent).events().isEmpty()) {
      return;
    }
    stage.invariantChecker().note("second account", agent);
    Twin twin = new Twin(stage, agent, cluster.placement());
    await(
        Invariant.SECOND_ACCOUNT_IS_REFUSED,
        () ->
            twin.wasRejected()
                    && readers.getFirst().seen().stream()
                        .map(Run.Seen::verdict)
                        .anyMatch(
                            v ->
                                v.place() == agent
                                    && v.rule() == Verdict.LIMITS
                                    && v.toMs() >= stage.mission().endsMs())
                ? ""
                : "it is not both rejected and reported");
  }

  private void await(Invariant invariant, Supplier<String> awaited) {
    stage.await(invariant, PATIENCE_MS, awaited);
  }
}
