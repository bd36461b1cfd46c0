package jigsaw.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.control.placement.Founding;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Host;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run of several regions on the same crowded ground: a storm within and between them,
 * then one that works alone, and a judgement of the whole.
 */
final class RegionRun {
  private static final long PATIENCE_MS = 20_000;
  private static final long FOR_GOOD_MS = 3_600_000;

  /** Most take-overs then come while the robots still work. */
  private static final long LOSS_LENGTH_MS = 18_000;

  /** Regions sum up every zone that they can in the seeds whose hundreds of millions are this. */
  private static final int SUMMING = 5;

  private static final long SEEDS_OF_A_KIND = 100_000_000;

  private final Stage stage;
  private final World world;
  private final RandomGenerator random;
  private final List<SimRegion> regions;
  private final BorderFaults borders;
  private final HiddenLag hiddenLag;
  private final @Nullable RegionOrders orders;

  private final boolean losesOne;
  private long followedByMs;

  private final @Nullable RollingUpgrade upgrade;

  private RegionRun(long seed, boolean changes, boolean losesOne) {
    this(seed, changes, losesOne, false);
  }

  private RegionRun(long seed, boolean changes, boolean losesOne, boolean upgrades) {
    this.losesOne = losesOne;
    world = new World(seed);
    random = world.random();
    Setup drawn = Setup.draw(new Random(random.nextLong())).forSeed(seed);
    if (changes) {
      drawn = ChangeRun.lengthened(drawn, new Random(random.nextLong()), RegionOrders.LENGTH_MS);
    } else if (losesOne) {
      drawn = ChangeRun.lengthened(drawn, new Random(random.nextLong()), LOSS_LENGTH_MS);
    }
    StandDownSchedule servingPeriods = new StandDownSchedule(drawn.mission(), changes ? seed : 0);
    drawn = servingPeriods.followedIn(drawn);
    Founding founding = found(drawn.mission());
    stage = Stage.of(world, drawn.with(founding.whole(), drawn.actions(), drawn.placement()));
    stage.invariantChecker().note("seed", seed + ": " + drawn.severity() + ", " + founding.whole());
    upgrade = upgrades ? new RollingUpgrade(stage) : null;
    founding
        .whole()
        .homes()
        .summed()
        .forEach(zone -> stage.invariantChecker().note("a summed zone", zone));
    Supervisor supervisor = new Supervisor(stage);
    regions =
        founding.regions().stream()
            .map(first -> upgrades ? RollingUpgrade.ofOldRelease(first) : first)
            .map(first -> new SimRegion(stage, first, supervisor))
            .toList();
    regions.forEach(SimRegion::addRobots);
    regions.forEach(region -> region.nodes().tapStandInsBy(this::tapStandIn));
    orders = changes ? new RegionOrders(stage, regions, servingPeriods) : null;
    borders = new BorderFaults(stage, regions);
    hiddenLag = new HiddenLag(world.network());
    world
        .network()
        .dropIf(
            (from, to, topic, _) ->
                regions.stream().anyMatch(one -> one.faults().drops(from, to, topic)));
  }

  static Simulation.Result run(long seed) {
    return new RegionRun(seed, false, false).run();
  }

  /** The same, with orders in every region. */
  static Simulation.Result runChanging(long seed) {
    return new RegionRun(seed, true, false).run();
  }

  /** The nodes are upgraded during the storm and its orders. */
  static Simulation.Result runUpgrading(long seed) {
    return new RegionRun(seed, true, false, true).run();
  }

  /** A region is lost after the storm, and every fourth seed has orders too. */
  static Simulation.Result runLosing(long seed) {
    return new RegionRun(seed, seed % 4 == 0, true).run();
  }

  /** Each region also gains a shard. In every other seed one is then lost. */
  static Simulation.Result runGainingShards(long seed) {
    RegionRun run = new RegionRun(seed, true, seed % 2 == 0);
    Optional.ofNullable(run.orders).ifPresent(RegionOrders::gainShards);
    return run.run();
  }

  /** The regions r0, r1, ..., with their squads mixed. Half the places name their home. */
  static Mission inRegions(Mission mission, int count, RandomGenerator random) {
    List<AgentSpec> agents = new ArrayList<>();
    for (AgentSpec agent : mission.agents()) {
      String region = "r" + (agents.size() < count ? agents.size() : random.nextInt(count));
      agents.add(agent.withGroups(region + "-squad-" + random.nextInt(2), region));
    }
    List<RuleSpec> rules =
        mission.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place ->
                            random.nextBoolean()
                                ? place
                                : place.inRegion("r" + random.nextInt(count))))
            .toList();
    return mission.withAgents(agents).withRules(rules);
  }

  private Founding found(Mission mission) {
    int count = Math.min(mission.agents().size(), Setup.oneOf(random, 2, 2, 3));
    Mission mixed = inRegions(mission, count, random);
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    for (int first = 1; nodes.size() < count; ) {
      int size = Setup.oneOf(random, 3, 3, 3, 3, 3, 4, 6);
      nodes.put(
          "r" + nodes.size(),
          IntStream.range(first, first + size)
              .mapToObj(node -> new Placement.Node("n" + node, "site", "host", 1, 2, 3))
              .toList());
      first += size;
    }
    return Founding.of(
        mixed,
        nodes,
        Setup.oneOf(random, 1, 1, 2),
        world.seed() / SEEDS_OF_A_KIND % 10 == SUMMING ? 0 : Integer.MAX_VALUE);
  }

  private Simulation.Result run() {
    boolean unhindered = stage.setup().severity() == Setup.Severity.NONE && !losesOne;
    query();
    long promptFromMs = weather(unhindered);
    if (losesOne) {
      loseOne();
    } else if (!unhindered && random.nextBoolean()) {
      SimRegion alone = regions.get(random.nextInt(regions.size()));
      borders.cutOff(alone, FOR_GOOD_MS);
      if (random.nextBoolean()) {
        alone.machines().forEach(node -> alone.faults().losePower(world.machine(node), 200));
      }
    }
    world.runFor(Math.max(0, stage.mission().endsMs() - world.wallMs()));
    await(Invariant.HOME_IS_ENOUGH, SimRegion::awaitedRobots);
    await(Invariant.HOME_IS_ENOUGH, region -> region.nodes().awaited());
    if (orders == null) {
      await(
          Invariant.HOME_IS_ENOUGH,
          Math.max(0, followedByMs - world.wallMs()) + Run.PROMISED_WAIT_MS,
          new RegionsCheck(stage, regions, hiddenLag)::unproved);
    }

    regions.forEach(region -> region.faults().mend());
    if (orders != null) {
      await(Invariant.NOTHING_IS_DROPPED, 3 * PATIENCE_MS, orders::awaited);
      await(Invariant.NOTHING_IS_DROPPED, SimRegion::awaitedRobots);
    }
    promptFromMs = unhindered ? promptFromMs : Math.max(world.wallMs(), followedByMs);
    settle();
    // A mark follows a settled verdict, and may still be on its way from another region.
    world.runFor(Run.PROMISED_WAIT_MS);
    List<Verdict> finals = settle();
    await(Invariant.FEED_IS_WRITTEN_ONCE, region -> region.reader().awaitedEnd());
    regions.forEach(region -> region.robots().forEach(SimRobot::checkActions));
    if (orders == null) {
      new RegionsCheck(stage, regions, hiddenLag).judge(promptFromMs, unhindered, finals);
    } else {
      orders.judge(finals);
    }
    RouteCheck.judgeAll(stage, regions);
    await(Invariant.ACKNOWLEDGED_SURVIVES, SimRegion::awaitedEvidence);
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private Host tapStandIn(Host host, String name, String region, Placement placement) {
    return regions.stream()
        .filter(one -> one.name().equals(region))
        .findAny()
        .orElseThrow()
        .tapStandIn(host, name, placement);
  }

  /** The oracle needs one mission, so the region's own operators lose no order. */
  private void loseOne() {
    RegionLoss loss = new RegionLoss(stage, regions, borders);
    if (orders != null) {
      orders.pauseIn(loss.victim());
      stage.await(Invariant.NOTHING_IS_DROPPED, 3 * PATIENCE_MS, orders::awaitedInPause);
    }
    followedByMs = loss.run();
    if (orders != null) {
      orders.pauseIn(null);
    }
  }

  /** Returns the time at which the storm began. */
  private long weather(boolean unhindered) {
    await(Invariant.REDUNDANCY_RETURNS, region -> region.nodes().awaited());
    long servingMs = world.wallMs();
    List<Storm> storms =
        regions.stream()
            .filter(_ -> random.nextInt(3) > 0)
            .map(one -> new Storm(one.stage(), one.nodes(), one.robots(), one.faults()))
            .toList();
    storms.forEach(Storm::begin);
    Optional.ofNullable(upgrade)
        .ifPresent(one -> one.begin(regions.stream().map(SimRegion::nodes).toList()));
    if (!unhindered) {
      borders.begin();
    }
    long leastMs = storms.stream().mapToLong(Storm::leastMs).max().orElse(0);
    world.runFor(
        Math.max(
            leastMs,
            random.nextLong((stage.mission().endsMs() - World.START_MS) / (losesOne ? 4 : 1))));
    storms.forEach(Storm::end);
    borders.end();
    regions.forEach(region -> region.faults().mend());
    stage.invariantChecker().note("storm ends", "");
    regions.forEach(
        region -> world.runFor(Math.max(0, region.faults().stalledUntilMs() - world.wallMs())));
    Optional.ofNullable(upgrade).ifPresent(RollingUpgrade::finish);
    return servingMs;
  }

  /** Runs until no owner's verdict waits, and returns them all in the whole mission's numbers. */
  private List<Verdict> settle() {
    Mission whole = orders == null ? stage.mission() : orders.joined();
    Set<Integer> all =
        IntStream.range(0, whole.agents().size()).boxed().collect(Collectors.toSet());
    ProgressCheck progress = new ProgressCheck(whole, all);
    Map<String, List<Verdict>> latest = new TreeMap<>();
    stage.await(
        Invariant.NOTHING_IS_DROPPED,
        PATIENCE_MS,
        () -> {
          if (latest.size() == regions.size()) {
            progress.take(latest.values().stream().flatMap(List::stream).toList());
          }
          for (SimRegion region : regions) {
            region
                .poller()
                .poll(
                    answer ->
                        latest.put(
                            region.name(),
                            answer.stream()
                                .filter(one -> !region.isForeign(one))
                                .map(region.numbers(whole)::verdict)
                                .toList()));
          }
          return progress.awaited();
        });
    return progress.verdicts();
  }

  private void query() {
    regions.get(random.nextInt(regions.size())).poller().poll(_ -> {});
    world.after(random.nextInt(800), this::query);
  }

  private void await(Invariant invariant, Function<SimRegion, String> awaited) {
    await(invariant, PATIENCE_MS, awaited);
  }

  private void await(Invariant invariant, long patienceMs, Function<SimRegion, String> awaited) {
    stage.await(
        invariant,
        patienceMs,
        () ->
            regions.stream()
                .flatMap(
                    one ->
                        Stream.of(awaited.apply(one))
                            .filter(what -> !what.isEmpty())
                            .map(what -> "in " + one.name() + " " + what))
                .collect(Collectors.joining("; ")));
  }
}
