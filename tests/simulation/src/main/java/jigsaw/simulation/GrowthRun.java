package jigsaw.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Radio;
import jigsaw.host.sim.World;
import jigsaw.judge.Judge;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;

/**
 * One seed's run in which three nodes become three or twelve regions on the same crowded ground. A
 * reader of each new region's feed goes on where it was split off, and what all have read must pass
 * as one cluster's feed.
 */
final class GrowthRun {
  private static final long LENGTH_MS_A_REGION = 10_000;
  private static final long PATIENCE_MS = 20_000;

  /** A split that was put off is tried again after up to a minute. */
  private static final long GROWTH_PATIENCE_MS = 150_000;

  /** The halt, and the new region's first election. */
  private static final long UNHINDERED_WAIT_MS = 2000;

  private final World world;
  private final RandomGenerator random;
  private final Stage stage;
  private final List<Trio> trios;
  private final List<SimRobot> robots;
  private final GrowthFaults faults;
  private final HiddenLag hiddenLag;

  /** By new region, the last position of the first nodes' feed at which they were its home. */
  private final Map<String, Long> splits = new TreeMap<>();

  private GrowthRun(long seed, int count) {
    world = new World(seed);
    random = world.random();
    hiddenLag = new HiddenLag(world.network());
    Setup drawn =
        ChangeRun.lengthened(
            withAgents(Setup.draw(new Random(random.nextLong())).forSeed(seed), count),
            new Random(random.nextLong()),
            LENGTH_MS_A_REGION * count);
    Mission mission = RegionRun.inRegions(drawn.mission(), count, random);
    int stripes = Setup.oneOf(random, 1, 1, 2);
    IntFunction<Setup> onNodes =
        nodes ->
            drawn.with(
                mission,
                drawn.actions(),
                PlacementPlanner.plan(
                    mission, IntStream.range(0, nodes).mapToObj(Trio::nodeOn).toList(), stripes));
    // Copies are counted on all the machines, though robots know only the first three.
    stage = Stage.of(world, onNodes.apply(3 * count)).with(onNodes.apply(3));
    stage.invariantChecker().note("seed", seed + ": " + stage.setup());
    Configuration first = new Configuration(mission, stage.setup().placement());
    trios = IntStream.range(0, count).mapToObj(_ -> new Trio(stage, first)).toList();
    trios.getFirst().start(first.placement());
    trios.getFirst().readAfter(0);
    robots =
        IntStream.range(0, drawn.agentCount())
            .mapToObj(agent -> new SimRobot(stage, agent, true))
            .toList();
    faults = new GrowthFaults(stage, new Supervisor(stage), trios);
  }

  static Simulation.Result run(long seed) {
    return new GrowthRun(seed, 3).run();
  }

  static Simulation.Result runToTwelve(long seed) {
    return new GrowthRun(seed, 12).run();
  }

  /** Repeats the roster's rows until each region can have one. */
  private static Setup withAgents(Setup drawn, int least) {
    List<AgentSpec> agents = new ArrayList<>(drawn.mission().agents());
    for (int row = 0; agents.size() < least; row++) {
      AgentSpec like = agents.get(row);
      agents.add(
          new AgentSpec(
                  "agent-" + agents.size(),
                  like.squad(),
                  like.region(),
                  like.start(),
                  like.maxSpeedMps(),
                  like.kinds(),
                  like.sensorRangeM(),
                  like.maxEmit(),
                  like.area(),
                  Setup.key(agents.size()).publicBase64())
              .withRangeLimit(like.rangeLimit()));
    }
    return drawn.with(drawn.mission().withAgents(agents), drawn.actions(), drawn.placement());
  }

  private Simulation.Result run() {
    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, trios.getFirst()::awaited);
    long servingMs = world.wallMs();
    List<Radio> jammed =
        robots.stream()
            .filter(_ -> random.nextInt(8) == 0)
            .map(robot -> robot.machine().radio())
            .toList();
    jammed.forEach(Radio::jam);
    List<String> names = new ArrayList<>(MissionSplit.regionsOf(stage.mission()));
    for (Trio added : trios.subList(1, trios.size())) {
      world.runFor(random.nextInt(6000));
      add(names.remove(random.nextInt(names.size())), added);
    }
    jammed.forEach(Radio::up);
    world.runFor(
        Math.max(0, Math.max(faults.untilMs(), stage.mission().endsMs()) - world.wallMs()));
    trios.forEach(trio -> stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, trio::awaited));
    stage.await(
        Invariant.NOTHING_IS_DROPPED,
        PATIENCE_MS,
        () -> robots.stream().allMatch(SimRobot::finished) ? "" : "a robot has not finished");
    long finishedMs = world.wallMs();
    settle();
    // A mark follows a settled verdict, and may still be on its way from another region.
    world.runFor(Run.PROMISED_WAIT_MS);
    List<Verdict> finals = settle();
    stage.await(
        Invariant.REDUNDANCY_RETURNS,
        PATIENCE_MS,
        () ->
            trios.stream()
                    .flatMap(trio -> trio.running().stream())
                    .allMatch(node -> node.guard().orElseThrow().status().throughMs() > finishedMs)
                ? ""
                : "a region is not mirrored");
    robots.forEach(SimRobot::checkActions);
    judge(faults.untilMs() == 0 ? servingMs : finishedMs, finals);
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  /** The operator gives the order until it is known to stand. */
  private void add(String region, Trio added) {
    Trio old = trios.getFirst();
    Order order = new Order("add " + region, "a test", "region-add", "to grow");
    Administration.Change change =
        Growth.begin(region, added.machines().stream().map(Trio::nodeOn).toList());
    faults.allow();
    added.start(
        await(
                "the order",
                () -> {
                  old.any()
                      .ifPresent(
                          node -> {
                            var _ = node.administration().commit(order, change);
                          });
                  return old.latest().filter(known -> known.entryOf(order).isPresent());
                })
            .placement());
    Configuration founded =
        await(
            "the split",
            () ->
                added.latest().filter(known -> known.placement().nodes().getFirst().hasDeparted()));
    long position =
        Objects.requireNonNull(founded.regionMap().regions().getLast().splitRecord()).position();
    splits.put(region, position);
    added.readAfter(position);
    await(
        "the end",
        () ->
            old.latest()
                .filter(
                    known ->
                        known.revision() >= founded.revision() - 1 && Growth.in(known).isEmpty()));
  }

  private Configuration await(String what, Supplier<Optional<Configuration>> found) {
    stage.await(
        Invariant.REDUNDANCY_RETURNS,
        GROWTH_PATIENCE_MS,
        () -> found.get().isPresent() ? "" : what + " is awaited");
    return found.get().orElseThrow();
  }

  /** Runs until no owner's verdict waits. */
  private List<Verdict> settle() {
    ProgressCheck progress =
        new ProgressCheck(
            stage.mission(), IntStream.range(0, robots.size()).boxed().collect(Collectors.toSet()));
    Map<Trio, List<Verdict>> latest = new LinkedHashMap<>();
    stage.await(
        Invariant.NOTHING_IS_DROPPED,
        PATIENCE_MS,
        () -> {
          if (latest.size() == trios.size()) {
            progress.take(latest.values().stream().flatMap(List::stream).toList());
          }
          for (Trio trio : trios) {
            var _ =
                trio.verdicts()
                    .thenAccept(
                        all ->
                            latest.put(
                                trio,
                                all.stream()
                                    .filter(one -> owned(trio, one, Long.MAX_VALUE))
                                    .toList()));
          }
          return progress.awaited();
        });
    return progress.verdicts();
  }

  /** Whether those nodes were the record's home when their feed was at that position. */
  private boolean owned(Trio trio, Verdict record, long position) {
    Mission slice = trio.latest().orElseThrow().mission();
    String home =
        record.rule() == Verdict.LIMITS
            ? slice.homeOfAgent(record.place())
            : slice.homeOfPlace(record.rule(), record.place());
    return home.equals(slice.homes().own())
        || (trio.equals(trios.getFirst()) && position <= splits.getOrDefault(home, 0L));
  }

  private void judge(long promptFromMs, List<Verdict> finals) {
    stage.noteHistory(stage.mission());
    Trace truth = new Trace(stage.mission());
    robots.forEach(
        robot ->
            stage
                .logs()
                .get(robot.index())
                .events()
                .values()
                .forEach(event -> truth.add(robot.index(), event)));
    List<Run.Seen> feed = new ArrayList<>();
    for (Trio trio : trios) {
      for (Trio.Read read : trio.feed()) {
        Verdict record = read.seen().verdict();
        if (owned(trio, record, read.position())) {
          feed.add(read.seen());
        } else if (record.answer() != Answer.VIOLATION) {
          stage.invariantChecker().broken(Invariant.ONE_OWNER, "a proxy shows %s", record);
        }
      }
    }
    Run run =
        new Run(
            stage.copies().arrivals(0, 0),
            stage.copies().arrivals(promptFromMs, 0),
            0,
            faults.untilMs() == 0 ? UNHINDERED_WAIT_MS : Run.PROMISED_WAIT_MS,
            List.of(feed),
            List.of(),
            finals);
    Oracle oracle = new Oracle(truth, hiddenLag.allowedMs(false));
    FinalCheck.report(stage, Judge.judgeVerdicts(oracle, run), finals);
    FinalCheck.judgeWholeWaits(
        stage,
        oracle,
        run,
        stage.copies().offers(promptFromMs, 0, stage.logs()),
        Judge::judgeVerdicts);
  }
}
