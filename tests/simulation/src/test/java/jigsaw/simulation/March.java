package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.feed.Feed;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.judge.oracle.Trace;
import jigsaw.node.roles.Node;
import jigsaw.wire.Cursor;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes, and six robots, one for each order of the replicas. Each marches through a row of
 * forbidden cells, so every few steps are a new Violation, whose live wait is timed. A seventh
 * robot may hold a backlog.
 */
final class March implements GroupListener {
  static final int NODES = 3;
  static final int ROBOTS = 6;

  private static final int CELLS_IN_A_ROW = 20;
  private static final int CELL_M = 10;
  private static final int STEP_MS = 50;
  private static final int STEPS_IN_A_CELL = 17;
  private static final long FIRST_STEP_MS = World.START_MS + 8000;

  /** The zones lie one on the other, far north of the cells. Each tenth reaches further east. */
  static final int ZONES = 2000;

  private static final int ZONES_NORTH_M = 20_000;
  private static final int ZONE_M = 1000;
  private static final long BUDGET = 1_000_000;

  /** What the nodes' work costs where there is a backlog: a slow shard's time for one fact. */
  private static final long MICROS_PER_UNIT = 200;

  /** For so many seconds before the march, the seventh robot emits once a second. */
  static final int BACKLOG_SECONDS = 7;

  /**
   * What the seventh robot has recorded while jammed.
   *
   * @param inAllZones or else in a tenth of them
   * @param large whether each emission is so large that it is urgent. None breaks a budget
   */
  record Backlog(boolean inAllZones, boolean large) {
    int facts() {
      return BACKLOG_SECONDS * (inAllZones ? ZONES : ZONES / 10);
    }
  }

  final World world;

  private final Setup setup;
  private final Stage stage;
  private final SimNodes cluster;
  private final int machines;
  private final Map<Integer, Long> enteredMs = new HashMap<>();
  private final Map<Integer, Long> shownMs = new HashMap<>();
  private IntConsumer onEntered = _ -> {};
  private IntConsumer onShown = _ -> {};

  /** Returns once the robots have their links and have begun to march. */
  March(long seed) {
    this(seed, 0, null);
  }

  /** The same, with a seventh robot that stays jammed until {@link #endJam}. */
  March(long seed, Backlog backlog) {
    this(seed, 0, backlog);
  }

  /** The same, with a fourth node that has joined and holds nothing. */
  static March withSpare(long seed) {
    March march = new March(seed, 1, null);
    march.order("add", NodeChanges.add(new Placement.Node("n" + NODES, "s", "other", 1, 2, 3)));
    assertThat(march.world.runUntil(() -> march.placement().nodes().size() > NODES, 3000)).isTrue();
    march.cluster.startSpare();
    march.world.runUntil(() -> march.cluster.awaited().isEmpty(), 5000);
    assertThat(march.cluster.awaited()).isEmpty();
    march.follow(march.node(NODES).missionTier().queries().feed(Cursor.start(SimNodes.ID, 1)));
    return march;
  }

  private March(long seed, int spares, @Nullable Backlog backlog) {
    setup = setup(backlog != null);
    machines = NODES + spares;
    world = new World(seed);
    stage = Stage.of(world, setup);
    cluster = new SimNodes(stage, spares);
    for (int robot = 0; robot < ROBOTS; robot++) {
      int index = robot;
      world.addMachine().boot(host -> march(host, index));
    }
    if (backlog != null) {
      IntStream.range(0, NODES).forEach(node -> world.machine(node).chargeForWork(MICROS_PER_UNIT));
      world.addMachine().boot(host -> emit(host, backlog)).radio().jam();
    }
    world.runFor(FIRST_STEP_MS - world.wallMs());
    assertThat(cluster.awaited()).isEmpty();
    followAll();
  }

  /** Returns once they serve. */
  void restartNodes() {
    IntStream.range(0, NODES).forEach(node -> world.machine(node).restart());
    assertThat(world.runUntil(() -> cluster.awaited().isEmpty(), 10_000)).isTrue();
    followAll();
  }

  private void followAll() {
    for (int node = 0; node < NODES; node++) {
      follow(node(node).missionTier().queries().feed(Cursor.start(SimNodes.ID, 1)));
    }
  }

  Machine robot(int index) {
    return world.machine(machines + index);
  }

  void endJam() {
    robot(ROBOTS).radio().up();
    robot(ROBOTS).radio().reset();
  }

  /** One of the squad tier's counters, summed over the nodes. */
  long counter(String name) {
    return tiers().stream().mapToLong(tier -> tier.counters().getOrDefault(name, 0L)).sum();
  }

  List<TierStatus> tiers() {
    List<CompletableFuture<TierStatus>> asked =
        IntStream.range(0, NODES).mapToObj(node -> node(node).squads().status()).toList();
    world.runUntil(() -> asked.stream().allMatch(CompletableFuture::isDone), 1000);
    return asked.stream().map(CompletableFuture::resultNow).toList();
  }

  long term() {
    return node(0).missionTier().groups().getFirst().status().term();
  }

  /** Hears of each cell as it is entered, and as its Violation is shown. */
  void watch(IntConsumer entered, IntConsumer shown) {
    onEntered = entered;
    onShown = shown;
  }

  void order(String id, Administration.Change change) {
    new OrderSender(stage, cluster, () -> {}).give(id, change, _ -> {});
  }

  Placement placement() {
    return cluster.placement();
  }

  int leader() {
    return node(0).missionTier().groups().getFirst().leader();
  }

  /** Runs on, and returns the longest wait for a cell that is entered in the given time. */
  long worstWaitMs(long forMs) {
    long fromMs = world.wallMs();
    world.runFor(forMs + 3000);
    return worstWaitMs(fromMs, fromMs + forMs);
  }

  /** The longest wait so far for a cell that was entered in that time. */
  long worstWaitMs(long fromMs, long toMs) {
    return enteredMs.entrySet().stream()
        .filter(cell -> cell.getValue() >= fromMs && cell.getValue() < toMs)
        .mapToLong(cell -> shownMs.getOrDefault(cell.getKey(), world.wallMs()) - cell.getValue())
        .max()
        .orElseThrow();
  }

  /** Runs on until every robot is past its row, and records only routine events. */
  void leaveTheCells() {
    world.runFor((CELLS_IN_A_ROW + 6) * STEP_MS * STEPS_IN_A_CELL);
  }

  /** Through when the node holds the robot's events as durable, with no gap. */
  long durableThroughMs(int node, int robot) {
    long throughMs = 0;
    for (long seq = 1; ; ) {
      CompletableFuture<EvidencePage> page = node(node).squads().evidence(robot, seq);
      world.runUntil(page::isDone, 5);
      if (!(page.getNow(null) instanceof EvidencePage.Events(List<Event> events))
          || events.isEmpty()
          || events.getFirst().seq() != seq) {
        return throughMs;
      }
      seq = events.getLast().seq() + 1;
      throughMs = events.getLast().timeMs();
    }
  }

  @Override
  public void trouble(Trouble trouble) {}

  private Node node(int index) {
    return Objects.requireNonNull(cluster.node(index));
  }

  /** The operator's client also follows three nodes, and takes whichever is first. */
  private void follow(Feed feed) {
    cluster.whenDone(
        feed.next(),
        page -> {
          for (Feed.Item item : page.items()) {
            Verdict verdict = item.verdict();
            if (verdict.rule() == 0
                && verdict.answer() == Answer.VIOLATION
                && shownMs.putIfAbsent(verdict.place(), world.wallMs()) == null) {
              onShown.accept(verdict.place());
            }
          }
          follow(feed);
        });
  }

  private AgentGroup groupOf(SimHost host, Loop loop, int robot) {
    return new AgentGroup(
        host,
        loop,
        "spool",
        new AgentGroup.Setup(
            setup.rulebook(), setup.placement(), AgentSettings.DEFAULT, loop::wallMs),
        List.of(new Member(robot, Setup.key(robot), stage.logs().get(robot).tap(host.dialer()))),
        this);
  }

  private void march(SimHost host, int robot) {
    Loop loop = host.newLoop("robot");
    AgentGroup group = groupOf(host, loop, robot);
    long startMs = FIRST_STEP_MS + world.random().nextInt(STEP_MS * STEPS_IN_A_CELL);
    loop.execute(
        () -> {
          group.start(0);
          step(loop, group.agents().getFirst(), robot, startMs);
        });
  }

  private void emit(SimHost host, Backlog backlog) {
    Loop loop = host.newLoop("robot");
    AgentGroup group = groupOf(host, loop, ROBOTS);
    loop.execute(() -> group.start(0));
    int latE7 = Field.lat(ZONES_NORTH_M + ZONE_M / 2);
    int lonE7 = Field.lon(ZONE_M / 2 + (backlog.inAllZones ? 0 : ZONE_M));
    long amount = backlog.large ? BUDGET / 100 : 1;
    // An agent sends a backlog of few events as urgent, whatever they are.
    for (long micros = 100_000; micros < 1_000_000L * BACKLOG_SECONDS; micros += 20_000) {
      loop.schedule(
          micros,
          () -> group.agents().getFirst().record(Event.position(loop.wallMs(), latE7, lonE7)));
    }
    for (int second = 0; second < BACKLOG_SECONDS; second++) {
      loop.schedule(
          500_000 + 1_000_000L * second,
          () -> group.agents().getFirst().record(Event.emit(loop.wallMs(), latE7, lonE7, amount)));
    }
  }

  private void step(Loop loop, Agent agent, int robot, long startMs) {
    long nowMs = loop.wallMs();
    int column = Math.clamp(Math.floorDiv(nowMs - startMs, STEP_MS * STEPS_IN_A_CELL), -1, 99);
    agent.record(
        Event.position(
            nowMs, Field.lat(2 * CELL_M * robot + 5), Field.lon(CELL_M * column + CELL_M / 2)));
    int cell = robot * CELLS_IN_A_ROW + column;
    if (column >= 0 && column < CELLS_IN_A_ROW && enteredMs.putIfAbsent(cell, nowMs) == null) {
      onEntered.accept(cell);
    }
    loop.schedule(STEP_MS * 1000, () -> step(loop, agent, robot, startMs));
  }

  private static Setup setup(boolean hasZones) {
    List<AgentSpec> robots =
        IntStream.range(0, ROBOTS + (hasZones ? 1 : 0)).mapToObj(March::robotSpec).toList();
    List<PlaceSpec> cells =
        IntStream.range(0, ROBOTS * CELLS_IN_A_ROW).mapToObj(March::cell).toList();
    RuleSpec rule =
        new RuleSpec("keep-out", "occupancy", RuleSpec.Scope.REACH, cells, 0, List.of());
    Mission mission =
        new Mission(
            "march",
            1,
            World.START_MS,
            World.START_MS + 60_000,
            10_000,
            30,
            robots,
            List.of(),
            hasZones ? List.of(rule, budget()) : List.of(rule));
    List<Placement.Node> nodes =
        IntStream.range(0, NODES)
            .mapToObj(n -> new Placement.Node("n" + n, "s", "h", 1, 2, 3))
            .toList();
    return new Setup(
        new Rulebook(mission),
        new Trace(mission),
        PlacementPlanner.plan(mission, nodes, 1),
        new ControlSettings(60_000, GroupSettings.DEFAULT),
        Setup.draw(new Random(1)).store(),
        Setup.Severity.ONE_MACHINE);
  }

  private static AgentSpec robotSpec(int index) {
    String key = Setup.key(index).publicBase64();
    return new AgentSpec(
        "r" + index, "s", "r", null, 20, List.of(), 0, AgentSpec.UNLIMITED, AgentSpec.NO_AREA, key);
  }

  private static RuleSpec budget() {
    List<PlaceSpec> zones =
        IntStream.range(0, ZONES)
            .mapToObj(
                zone ->
                    new PlaceSpec(
                        "zone-" + zone,
                        Field.square(0, ZONES_NORTH_M, zone % 10 == 0 ? 2 * ZONE_M : ZONE_M),
                        BUDGET))
            .toList();
    return new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, zones, 60_000, List.of());
  }

  private static PlaceSpec cell(int index) {
    int eastM = CELL_M * (index % CELLS_IN_A_ROW);
    int northM = 2 * CELL_M * (index / CELLS_IN_A_ROW);
    return new PlaceSpec("cell-" + index, Field.square(eastM, northM, CELL_M), 0);
  }
}
