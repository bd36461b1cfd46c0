package jigsaw.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.FakeSquad;
import jigsaw.agent.Rig;
import jigsaw.agent.SquadVerdicts;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.gateway.settings.Subscription.Content;
import jigsaw.gateway.vda5050.MapFrame;
import jigsaw.gateway.vda5050.Plant;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * A gateway with one robot in a simulated world. The robot stands at a site at which the fleet must
 * not hold both imagery and radio within 10 s. Times are in ms from the mission's start, and the
 * real fold and decider give the verdicts.
 */
final class GatewayRig {
  static final long START_MS = World.START_MS + 10_000;
  private static final int LAT_E7 = 500_000_000;
  private static final int LON_E7 = 100_000_000;

  private static final Mission MISSION =
      new Mission(
              "trial",
              1,
              START_MS,
              Mission.NO_END,
              10_000,
              30,
              List.of(
                  new AgentSpec(
                      "robot",
                      "s",
                      "r",
                      new Fix(START_MS, LAT_E7, LON_E7),
                      20,
                      List.of("imagery", "radio"),
                      50,
                      0,
                      AgentSpec.NO_AREA,
                      Rig.KEY.publicBase64())),
              List.of(),
              List.of(
                  new RuleSpec(
                      "jigsaw",
                      "collection",
                      RuleSpec.Scope.REACH,
                      List.of(
                          new PlaceSpec(
                              "site",
                              new GeometryFactory().createPoint(new Coordinate(LON_E7, LAT_E7)),
                              0)),
                      10_000,
                      List.of("imagery", "radio"))))
          .withTolerance(Tolerance.DEFAULT);

  private static final Plant PLANT =
      new Plant(
          Map.of("hall", new MapFrame(LAT_E7, LON_E7, 90)),
          Map.of(
              "takePicture", Event.collect(0, 0, 0, "imagery", ""),
              "scan", Event.collect(0, 0, 0, "radio", "")));

  final World world;
  final List<String> remarks = new ArrayList<>();
  private final FakeSquad squad;
  private final Machine machine;
  private @Nullable Running running;

  private record Running(Loop loop, RobotClock clock, AgentGroup group, ServedRobot robot) {}

  GatewayRig() {
    this(1, 0);
  }

  /** The gateway's own machine has a clock that is wrong by so much. */
  GatewayRig(long seed, long machineErrorMs) {
    world = new World(seed);
    squad = new FakeSquad(world, MISSION);
    machine = world.addMachine();
    machine.stepClock(machineErrorMs);
    machine.boot(
        host -> {
          Loop loop = host.newLoop("gateway");
          SteadyClock steady =
              new SteadyClock(
                  loop::wallMs,
                  world::wallMs,
                  world::wallMs,
                  new Boot(1, () -> 0, false, () -> 0, Boot.UNTOLD, () -> 0));
          RobotClock clock = RobotClock.ofGateway(steady, MISSION.tolerance());
          AgentGroup group =
              new AgentGroup(
                  host,
                  loop,
                  "spool",
                  new AgentGroup.Setup(
                      new Rulebook(MISSION), Rig.PLACEMENT, AgentSettings.DEFAULT, clock::nowMs),
                  List.of(new Member(0, Rig.KEY, host.dialer())),
                  trouble -> remarks.add(trouble.message()),
                  clock);
          ServedRobot.Shared shared =
              new ServedRobot.Shared(
                  PLANT, new LineReaders(), new Remarks(clock::nowMs, remarks::add));
          running =
              new Running(
                  loop,
                  clock,
                  group,
                  new ServedRobot("robot", group, group.agents().getFirst(), shared));
          loop.execute(() -> group.start(0));
        });
    until(-2000);
  }

  long nowMs() {
    return world.wallMs() - START_MS;
  }

  void until(long timeMs) {
    world.runFor(Math.max(0, timeMs - nowMs()));
  }

  /** Returns once the message could be acknowledged. */
  void deliver(Content content, String message) {
    Running now = Objects.requireNonNull(running);
    boolean[] synced = {false};
    now.loop.execute(
        () -> {
          now.robot.take(content, message.getBytes(UTF_8), now.clock.nowMs());
          now.group.whenSynced(() -> synced[0] = true);
        });
    assertThat(world.runUntil(() -> synced[0], 5000)).isTrue();
  }

  /** Cuts the power, and runs again until the cluster has given the time. */
  void crashUntil(long timeMs) {
    machine.crash();
    until(timeMs);
    running = null;
    machine.restart();
    assertThat(world.runUntil(() -> running != null && running.clock.wasEverSure(), 10_000))
        .isTrue();
  }

  /** The windows that have ever been Clear, counted from 0. */
  List<Long> clearWindows() {
    world.runFor(3000);
    RangeSet clear = new SquadVerdicts(squad, MISSION).takeAll().clearWindows(0);
    long first = MISSION.firstWindow();
    return LongStream.range(0, 20)
        .filter(window -> clear.contains(first + window))
        .boxed()
        .toList();
  }

  /** What the cluster holds, with each late record in place of its wrapping. */
  List<Event> log() {
    world.runFor(3000);
    return squad.events.values().stream().map(LateRecord::unwrapped).toList();
  }

  /** Such as "imagery at 12000". */
  List<String> collects() {
    return log().stream()
        .filter(event -> event.type() == EventType.COLLECT)
        .map(event -> event.label() + " at " + (event.timeMs() - START_MS))
        .toList();
  }
}
