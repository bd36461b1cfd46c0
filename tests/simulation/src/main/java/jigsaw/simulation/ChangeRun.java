package jigsaw.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run of a mission that changes during a storm: rules, places and the roster are amended
 * twice or by a plan, agents join, and one is lost, given up, and found again. In some runs an
 * agent retires or is enrolled again, a key changes, or a node is added or drained, or squads are
 * rebalanced. With retention the storm lasts longer, so that it meets expired evidence.
 */
final class ChangeRun {
  private static final long LENGTH_MS = 30_000;
  private static final long EXPIRING_EXTRA_MS = 20_000;
  private static final long PATIENCE_MS = 20_000;
  private static final long REPORT_MS = 1000;
  private static final long LARGEST_CLOCK_STEP_MS = 2000;

  private static final long FOR_GOOD_MS = 3_600_000;

  private final Stage stage;
  private final World world;
  private final Random random;
  private final SimNodes cluster;
  private final Faults faults;
  private final List<SimRobot> robots = new ArrayList<>();
  private final Set<Integer> wiped = new HashSet<>();
  private final FeedReader reader;
  private final Poller poller;
  private final OrderSender orders;
  private final NodeOrders nodeOrders;
  private final KeyOrders keyOrders;
  private final Departures departures;
  private final StandDownSchedule servingPeriods;
  private final SimRobot lost;
  private final long jammedMs;
  private final long lostMs;
  private Mission latest;
  private boolean endMoves;
  private boolean retiredAgentWorksOn;
  private @Nullable ExpiryWatch expiry;

  private final long extraMs;
  private final boolean bursts;
  private final boolean plans;
  private boolean gainsShards;

  private final @Nullable RollingUpgrade upgrade;

  private ChangeRun(long seed, boolean expiring, boolean upgrading) {
    extraMs = expiring ? EXPIRING_EXTRA_MS : 0;
    bursts = seed % 3 == 0;
    plans = seed % 5 == 3;
    world = new World(seed);
    random = new Random(world.random().nextLong());
    Setup drawn = lengthened(Setup.draw(random).forSeed(seed), random, LENGTH_MS + extraMs);
    servingPeriods = new StandDownSchedule(drawn.mission(), seed);
    stage = Stage.of(world, servingPeriods.followedIn(drawn).handingIn(seed));
    latest = stage.mission();
    upgrade = upgrading ? new RollingUpgrade(stage) : null;
    Configuration first = stage.firstConfiguration();
    cluster =
        new SimNodes(
            stage, upgrading ? RollingUpgrade.ofOldRelease(first) : first, SimNodes.MOST_SPARES);
    orders = new OrderSender(stage, cluster, this::learn);
    departures = new Departures(stage, cluster);
    nodeOrders = new NodeOrders(stage, cluster, orders);
    lostMs = latest.endOf(latest.windowOf(World.START_MS + random.nextLong(3000, 14_000)));
    jammedMs = random.nextLong(World.START_MS, lostMs);
    lost = new SimRobot(stageUntil(lostMs, 0), 0);
    for (int agent = 1; agent < stage.setup().agentCount(); agent++) {
      robots.add(agent == 2 && random.nextBoolean() ? retiring(agent) : new SimRobot(stage, agent));
    }
    keyOrders = new KeyOrders(stage, cluster, orders, robots.getFirst());
    faults = new Faults(stage, cluster, new Supervisor(stage));
    Shown shown = new Shown(stage);
    reader = new FeedReader(stage, cluster, shown, false);
    poller = new Poller(stage, cluster, shown);
    world.network().dropIf((from, to, topic, _) -> faults.drops(from, to, topic));
  }

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    return new ChangeRun(seed, false, false).run();
  }

  /** The same, while the nodes are upgraded. Every fourth has retention. */
  static Simulation.Result runUpgrading(long seed) {
    return new ChangeRun(seed, seed % 4 == 0, true).run();
  }

  /** The same, with evidence kept for only a few seconds. */
  static Simulation.Result runExpiring(long seed) {
    return new ChangeRun(seed, true, false).run();
  }

  /** The same as {@link #run}, on a cluster that gains shards during the storm. */
  static Simulation.Result runGainingShards(long seed) {
    ChangeRun run = new ChangeRun(seed, false, false);
    run.gainsShards = true;
    return run.run();
  }

  static Setup lengthened(Setup drawn, Random random, long lengthMs) {
    Mission mission = drawn.mission().endingAt(World.START_MS + lengthMs);
    Trace actions = RandomLog.trace(mission, random, true, random.nextInt(1, 4));
    return drawn.with(mission, actions, drawn.placement());
  }

  /** It may stop as it is told to, or work on. */
  private SimRobot retiring(int agent) {
    long retiresMs = latest.endOf(latest.windowOf(World.START_MS + random.nextInt(3000, 20_000)));
    boolean stops = random.nextBoolean();
    retiredAgentWorksOn = !stops;
    String name = latest.agents().get(agent).name();
    orders.after(
        retiresMs - world.wallMs() + random.nextInt(-3000, 3000),
        () ->
            orders.give(
                "retire",
                MissionChanges.end(name, retiresMs, false),
                _ ->
                    stage
                        .invariantChecker()
                        .note(stops ? "retires" : "retires and works on", name)));
    return new SimRobot(stops ? stageUntil(retiresMs, agent) : stage, agent);
  }

  private Simulation.Result run() {
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    Storm storm = new Storm(stage, cluster, robots, faults);
    storm.begin();
    query();
    at(jammedMs, () -> lost.machine().radio().jam());
    orders.after(
        lostMs - world.wallMs() + random.nextInt(5000), () -> orders.give("lose", lose(), _ -> {}));
    if (bursts) {
      String name = latest.agents().getFirst().name();
      orders.after(
          lostMs - world.wallMs(), () -> new OrderBurst(stage, cluster, orders).give(name));
    }
    orders.after(random.nextInt(7000 + (int) extraMs), plans ? this::plan : () -> amend(2));
    if (upgrade != null) {
      upgrade.begin(List.of(cluster));
    } else if (gainsShards) {
      nodeOrders.gainShards();
    } else if (random.nextInt(3) == 0) {
      nodeOrders.begin();
    }
    switch (random.nextInt(4)) {
      case 0, 1 -> keyOrders.begin();
      case 2 -> orders.after(random.nextInt(12_000), () -> enrolAgain(robots.getFirst()));
      default -> {}
    }
    if (extraMs > 0) {
      setRetention();
    }
    servingPeriods.order(stage, orders);
    world.runFor(extraMs + random.nextLong(8000, 20_000));
    storm.end();
    faults.mend();
    world.runFor(Math.max(0, faults.stalledUntilMs() - world.wallMs()));
    Optional.ofNullable(upgrade).ifPresent(RollingUpgrade::finish);
    finish();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private void setRetention() {
    long keepMs = Setup.oneOf(random, 1000, 1000, 3000, 8000);
    expiry = new ExpiryWatch(stage, cluster, faults, keepMs);
    orders.give(
        "retention",
        (current, _) ->
            new Outcome(RetentionSetting.with(current, OptionalLong.of(keepMs)), List.of()),
        _ -> {});
    // It hears no acknowledgement until what it keeps sending has expired.
    if (!robots.isEmpty() && random.nextBoolean()) {
      faults.deafen(robots.getFirst().machine(), EXPIRING_EXTRA_MS);
    }
  }

  private void finish() {
    world.runFor(Math.max(0, stage.mission().endsMs() - world.wallMs()));
    await(Invariant.NOTHING_IS_DROPPED, orders::awaited);
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> cluster.configuration().plans().isEmpty() ? "" : "a plan has not been taken in");
    for (int drained : nodeOrders.awaitDrained(PATIENCE_MS)) {
      stage.invariantChecker().note("node drained", drained);
      faults.losePower(cluster.machine(drained), FOR_GOOD_MS);
    }
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    keyOrders.meetThief(PATIENCE_MS);
    if (stage.setup().severity() != Setup.Severity.NONE && random.nextBoolean()) {
      faults.losePower(cluster.machine(random.nextInt(cluster.size())), FOR_GOOD_MS);
    }
    List<Verdict> beforeImport = settle(verdict -> !verdict.settled());
    if (beforeImport.stream().anyMatch(this::awaitsLostRobot)) {
      stage.invariantChecker().note("declared lost", "");
    }
    lost.machine().radio().up();
    robots.add(lost);
    Predicate<Verdict> open =
        verdict ->
            !verdict.settled()
                || awaitsLostRobot(verdict)
                || ProgressCheck.awaitsServingPeriod(verdict, wiped);
    List<Verdict> finals = settle(open);
    if (retiredAgentWorksOn || finals.stream().anyMatch(ProgressCheck::awaitsParked)) {
      // Nothing shows that the last pieces of a retired or parked agent are still being reported.
      world.runFor(REPORT_MS);
      finals = settle(open);
    }
    cluster.noteAudit();
    stage.noteHistory(latest);
    if (latest.endsMs() != stage.mission().endsMs()) {
      stage.invariantChecker().note("ends early", "");
    }
    ChangedMissionCheck finalCheck =
        new ChangedMissionCheck(
            stage,
            latest,
            wiped,
            expiry == null ? _ -> new RangeSet() : expiry::expiredOf,
            departures::heardByMs);
    finalCheck.judgeShown(reader.seen().stream().map(seen -> seen.verdict()).toList(), finals);
    finalCheck.judgeShown(beforeImport, finals);
    finalCheck.judgeFinal(finals);
    new PagingCheck(stage, latest).judge(reader.heard());
    if (expiry != null) {
      faults.mend();
      await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
      expiry.awaitExpiry(latest);
      expiry.readEveryReplica();
      expiry.judge(
          latest,
          Stream.concat(reader.seen().stream().map(seen -> seen.verdict()), finals.stream())
              .toList());
    }
    stage.invariantChecker().throwIfBroken();
  }

  private Administration.Change lose() {
    return MissionChanges.end(latest.agents().getFirst().name(), lostMs, true);
  }

  /** A change for later, which another may come before, or which may be cancelled. */
  private void plan() {
    Mission stated = RandomChange.of(latest, stage.mission().endsMs(), random);
    long fromMs = world.wallMs() + 3 * latest.windowMs() + random.nextInt(4000, 9000);
    orders.give(
        "plan",
        new MissionApplication(_ -> stated, new FilesBasis.Overwrite(), true, fromMs),
        _ -> {
          for (Plan plan : cluster.configuration().plans()) {
            stage.invariantChecker().note("planned", plan.id());
            if (random.nextInt(3) == 0) {
              orders.give("cancel", Plans.cancel(plan.id()), _ -> {});
            }
          }
          if (random.nextBoolean()) {
            orders.after(random.nextInt(6000), () -> amend(1));
          }
        });
  }

  private void amend(int timesLeft) {
    Mission stated = RandomChange.of(latest, stage.mission().endsMs(), random);
    // Sometimes too early, so that one shard's fence stands and another's is refused.
    long fromMs = world.wallMs() + random.nextInt(2500);
    Runnable next =
        () -> {
          if (timesLeft > 1) {
            orders.after(random.nextInt(3000), () -> amend(timesLeft - 1));
          }
        };
    orders.give(
        "apply " + timesLeft,
        MissionChanges.apply(stated, fromMs),
        committed -> {
          if (committed) {
            next.run();
          } else {
            orders.give(
                "apply soon " + timesLeft,
                MissionChanges.apply(stated, MissionChanges.SOON),
                _ -> next.run());
          }
        });
  }

  /** The robot's spool is wiped, and it comes back with a new log and key. */
  private void enrolAgain(SimRobot robot) {
    robot.scrap();
    wiped.add(robot.index());
    String name = latest.agents().get(robot.index()).name();
    orders.give(
        "enrol again",
        MissionChanges.enrolAgain(
            name, Setup.NEW_LOG_KEY.publicBase64(), null, MissionChanges.SOON),
        committed -> {
          if (committed) {
            stage.invariantChecker().note("enrolled again", name);
          } else {
            orders.give(
                "give up",
                MissionChanges.end(name, world.wallMs() + LARGEST_CLOCK_STEP_MS, true),
                _ -> {});
          }
        });
  }

  /** Takes the latest mission that any node knows, and starts the robots that it adds. */
  private void learn() {
    Configuration known = cluster.configuration();
    latest = known.mission();
    for (int agent = stage.logs().size(); agent < latest.agents().size(); agent++) {
      stage.logs().add(new SentLog(agent, latest, world, stage.invariantChecker(), stage.copies()));
      robots.add(
          new SimRobot(
              stageFor(latest.endingAt(stage.mission().endsMs()), known.placement(), agent),
              agent));
      stage.invariantChecker().note("agent joins", agent);
    }
    endMoves |= latest.endsMs() != stage.mission().endsMs();
    if (endMoves) {
      robots.forEach(SimRobot::expectAnotherEnd);
    }
  }

  /** The agent does nothing from that time on. It may be off then, and until much later. */
  private Stage stageUntil(long goneMs, int agent) {
    Mission mission = latest.endingAt(goneMs);
    Trace actions = new Trace(mission);
    boolean parks = random.nextInt(3) == 0;
    long stopsMs = parks ? goneMs - random.nextInt(1000, 3000) : goneMs;
    Event last = null;
    for (Event action : stage.setup().actions().log(agent).events()) {
      if (action.timeMs() < stopsMs) {
        actions.add(agent, action);
        last = action;
      }
    }
    if (parks && last != null && last.hasFix() && last.type() != EventType.OFF) {
      actions.add(agent, Event.off(stopsMs, last.latE7(), last.lonE7(), goneMs + FOR_GOOD_MS));
      stage.invariantChecker().note("leaves while off", agent);
    }
    return stage.with(stage.setup().with(mission, actions, stage.setup().placement()));
  }

  /** A stage on which each robot acts only from its joining to this mission's end. */
  private Stage stageFor(Mission mission, Placement placement, int agent) {
    Mission part = partFrom(mission, agent, stage.mission().rules());
    return stage.with(
        stage.setup().with(mission, RandomLog.trace(part, random, true, 3), placement));
  }

  /** The mission as if it began, with these rules, when the agent joins. */
  static Mission partFrom(Mission mission, int agent, List<RuleSpec> rules) {
    return new Mission(
            mission.name(),
            1,
            mission.countsFromMs(agent),
            mission.endsMs(),
            mission.windowMs(),
            mission.positionErrorM(),
            mission.agents(),
            mission.areas(),
            rules)
        .withTolerance(mission.tolerance());
  }

  private List<Verdict> settle(Predicate<Verdict> awaited) {
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> {
          learn();
          return robots.stream()
              .filter(robot -> !robot.finished(latest.endsMs()))
              .map(robot -> "agent " + robot.index() + " has not finished")
              .collect(Collectors.joining(", "));
        });
    List<List<Verdict>> answers = new ArrayList<>();
    Predicate<Verdict> open = verdict -> verdict.rule() != Verdict.LIMITS && awaited.test(verdict);
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> {
          poller.poll(answers::add);
          return answers.isEmpty()
              ? "no node answers for every shard"
              : answers.getLast().stream()
                  .filter(open)
                  .findFirst()
                  .map(v -> "still " + v)
                  .orElse("");
        });
    return answers.getLast();
  }

  static boolean isDeclaredLost(Verdict verdict) {
    return verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.DECLARED_LOST);
  }

  private boolean awaitsLostRobot(Verdict verdict) {
    return verdict.missing().stream()
        .anyMatch(gap -> gap.agent() == lost.index() && gap.cause() == Missing.Cause.DECLARED_LOST);
  }

  private void query() {
    poller.poll(_ -> {});
    world.after(random.nextInt(2000), this::query);
  }

  private void at(long wallMs, Runnable task) {
    world.after(Math.max(0, wallMs - world.wallMs()), task);
  }

  private void await(Invariant invariant, Supplier<String> awaited) {
    stage.await(invariant, PATIENCE_MS, awaited);
  }
}
