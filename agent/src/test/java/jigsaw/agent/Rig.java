package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * One robot and a {@link FakeSquad} in a simulated world. The mission has one cell, to the north.
 */
public final class Rig implements GroupListener {
  public static final SigningKey KEY = new SigningKey(new byte[SigningKey.SEED_BYTES]);
  static final long WINDOW_MS = 10_000;
  static final Mission MISSION = mission("trial");
  public static final Placement PLACEMENT =
      new Placement(
          1,
          IntStream.range(0, 3)
              .mapToObj(i -> new Placement.Node("n" + i, "", "", 0, 0, 0))
              .toList(),
          1,
          List.of(List.of(0, 1, 2)),
          List.of(List.of(0, 1, 2)),
          List.of(0, 1, 2),
          List.of(List.of(0)));

  private static final int LON_E7 = 100_000_000;
  private static final int CELL_EDGE_E7 = 500_000_000;

  public final World world;
  public final FakeSquad squad;
  public final Machine robot;
  final RangeSet acknowledged = new RangeSet();
  public final List<Trouble> troubles = new ArrayList<>();
  final List<Event> recorded = new ArrayList<>();
  int refusals;
  boolean inCell;

  /** Which boot of the robot's machine this is. Its uptime goes on from one process to the next. */
  long boot = 1;

  /** The time that its uptime has not counted. */
  long sleptMs;

  /** Whether its kernel has a clock that counts that time. */
  boolean tellsSleeps = true;

  /** What even that clock has missed, as in a virtual machine that was paused. */
  long unseenMs;

  /** It takes effect at the agent's next start. */
  boolean virtual;

  boolean showsHostsClock;

  /** As in {@link Boot}. It takes effect at the agent's next start. */
  long unsetSinceMs = Boot.UNTOLD;

  /** As in {@link RobotAgent#recovered}. */
  long clockStopsMs = Mission.NO_END;

  private @Nullable Loop loop;
  private @Nullable AgentGroup group;
  private @Nullable SteadyClock clock;
  private long slewedMs;
  private long slews;

  public Rig(long seed) {
    this(seed, AgentSettings.DEFAULT);
  }

  Rig(long seed, AgentSettings settings) {
    this(seed, settings, MISSION, false);
  }

  /** With a robot's clock it takes lines, as {@link RobotAgent} does. */
  Rig(long seed, AgentSettings settings, Mission mission, boolean robotClock) {
    world = new World(seed);
    squad = new FakeSquad(world, mission);
    robot = world.addMachine();
    robot.boot(
        host -> {
          Loop agents = host.newLoop("agent");
          loop = agents;
          Boot kernel =
              new Boot(
                  boot,
                  () -> tellsSleeps ? sleptMs - unseenMs : Boot.UNTOLD,
                  virtual,
                  () -> showsHostsClock ? unseenMs - world.wallMs() % 1000 : Boot.UNTOLD,
                  unsetSinceMs,
                  this::settingMicros);
          SteadyClock steady =
              new SteadyClock(agents::wallMs, () -> uptimeMs() + slewedMs, this::uptimeMs, kernel);
          clock = steady;
          RobotClock own =
              robotClock
                  ? new RobotClock(steady, mission.tolerance())
                  : RobotClock.trusted(agents::wallMs, agents::wallMs);
          AgentGroup.Setup setup =
              new AgentGroup.Setup(
                  new Rulebook(mission),
                  PLACEMENT,
                  settings,
                  () -> Math.min(own.nowMs(), clockStopsMs));
          List<Member> members = List.of(new Member(0, KEY, host.dialer()));
          AgentGroup opened = new AgentGroup(host, agents, "spool", setup, members, this, own);
          group = opened;
          agents.execute(() -> opened.start(0));
        });
  }

  static Mission mission(String name) {
    Geometry cell =
        new GeometryFactory()
            .toGeometry(
                new Envelope(LON_E7 - 9000, LON_E7 + 9000, CELL_EDGE_E7, CELL_EDGE_E7 + 9000));
    AgentSpec robot =
        new AgentSpec(
            "robot", "s", "r", null, 20, List.of(), 0, AgentSpec.UNLIMITED, -1, KEY.publicBase64());
    List<PlaceSpec> cells = List.of(new PlaceSpec("cell", cell, 3));
    RuleSpec rule =
        new RuleSpec("crowding", "occupancy", RuleSpec.Scope.REACH, cells, 0, List.of());
    return new Mission(
        name,
        1,
        World.START_MS,
        Mission.NO_END,
        WINDOW_MS,
        30,
        List.of(robot),
        List.of(),
        List.of(rule));
  }

  AgentGroup group() {
    return Objects.requireNonNull(group);
  }

  Agent agent() {
    return group().agents().getFirst();
  }

  void onLoop(Runnable task) {
    Objects.requireNonNull(loop).execute(task);
    world.runFor(1);
  }

  long systemMs() {
    return Objects.requireNonNull(loop).wallMs();
  }

  long uptimeMs() {
    return world.wallMs() - World.START_MS - sleptMs;
  }

  long countedSleepMs() {
    return Objects.requireNonNull(clock).sleptMs();
  }

  /** As a time daemon does, it moves the system clock and the monotonic one together. */
  public void slew(long byMs) {
    slewedMs += byMs;
    slews++;
    robot.stepClock(byMs);
  }

  long steadyMs() {
    return Objects.requireNonNull(clock).nowMs();
  }

  /** Leaves the line for a loop that may be standing still. It is answered with no sync. */
  void post(Line line, List<Receipt> receipts) {
    post(line, receipts::add);
  }

  void post(Line line, Consumer<Receipt> answer) {
    Line steady = line.onSteadyClock(Objects.requireNonNull(clock));
    execute(() -> answer.accept(agent().take(steady)));
  }

  /** The same as for a JSON line. */
  void submit(Line line, List<Receipt> receipts) {
    submit(line, receipts::add);
  }

  void submit(Line line, Consumer<Receipt> answer) {
    Line steady = line.onSteadyClock(Objects.requireNonNull(clock));
    execute(() -> agent().takeDurably(steady, answer));
  }

  void execute(Runnable task) {
    Objects.requireNonNull(loop).execute(task);
  }

  /** Takes a line whose times are by the robot's system clock. */
  Receipt tell(Line line) {
    List<Receipt> receipts = new ArrayList<>();
    post(line, receipts);
    for (int ms = 0; receipts.isEmpty() && ms < 60_000; ms++) {
      world.runFor(1);
    }
    return receipts.isEmpty() ? Receipt.refused("the agent has failed") : receipts.getFirst();
  }

  /** Records one position, and returns the last event recorded. */
  Event step() {
    record(nowMs -> Event.position(nowMs, CELL_EDGE_E7 + (inCell ? 100 : -100), LON_E7));
    return recorded.getLast();
  }

  void off(long untilMs) {
    record(nowMs -> Event.off(nowMs, CELL_EDGE_E7 - 100, LON_E7, untilMs));
  }

  /** Crosses the cell's edge, which is urgent. */
  public Event cross() {
    inCell = !inCell;
    return step();
  }

  /** Records twenty positions a second. */
  public void work(long forMs) {
    for (long spentMs = 0; spentMs < forMs; spentMs += 50) {
      step();
      world.runFor(49);
    }
  }

  /** Records nothing, with a feed that works. */
  void idle(long forMs) {
    for (long spentMs = 0; spentMs < forMs; spentMs += 100) {
      onLoop(() -> agent().alive());
      world.runFor(99);
    }
  }

  @Override
  public void acknowledged(int agent, long firstSeq, long lastSeq) {
    acknowledged.add(firstSeq, lastSeq);
  }

  @Override
  public void trouble(Trouble trouble) {
    troubles.add(trouble);
  }

  private void record(Function<Long, Event> eventAt) {
    onLoop(
        () -> {
          Event event = agent().record(eventAt.apply(Objects.requireNonNull(loop).wallMs()));
          if (event == null) {
            refusals++;
          } else {
            recorded.add(event);
          }
        });
  }

  private long settingMicros() {
    return 1000 * (robot.clockSteps() - slews);
  }
}
