package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.check.Checker;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/** A robot with a camera that stands at a site and speaks in lines. The rule wants two kinds. */
public final class LineRig {
  static final int LAT = 500_000_000;
  static final int LON = 100_000_000;

  final Mission mission;
  public final Rig rig;
  public final World world;
  public final FakeSquad squad;

  /** The number of the last event of the numbered feed. */
  long number;

  LineRig(long seed, long windowMs, long startsAfterMs) {
    this(seed, windowMs, startsAfterMs, AgentSettings.DEFAULT);
  }

  LineRig(long seed, long windowMs, long startsAfterMs, AgentSettings settings) {
    AgentSpec robot =
        new AgentSpec(
            "robot", "s", "r", null, 20, List.of("imagery"), 100, 1000, -1, Rig.KEY.publicBase64());
    PlaceSpec site =
        new PlaceSpec("site", new GeometryFactory().createPoint(new Coordinate(LON, LAT)), 0);
    RuleSpec rule =
        new RuleSpec(
            "jigsaw",
            "collection",
            RuleSpec.Scope.REACH,
            List.of(site),
            6 * 3_600_000,
            List.of("imagery", "radio"));
    mission =
        new Mission(
                "trial",
                1,
                World.START_MS + startsAfterMs,
                Mission.NO_END,
                windowMs,
                30,
                List.of(robot),
                List.of(),
                List.of(rule))
            .withTolerance(Tolerance.DEFAULT);
    rig = new Rig(seed, settings, mission, true);
    world = rig.world;
    squad = rig.squad;
  }

  /** It starts two seconds before its mission. */
  public LineRig() {
    this(1, 10_000, 2000);
  }

  Line position(long agoMs) {
    return Line.of(Event.position(rig.systemMs() - agoMs, LAT, LON));
  }

  public Line picture(long agoMs) {
    return Line.of(Event.collect(rig.systemMs() - agoMs, LAT, LON, "imagery", ""));
  }

  Line alive() {
    return Line.of(Line.Kind.ALIVE, 0).onArrival();
  }

  Line off(long untilMs) {
    return Line.of(Event.off(rig.systemMs(), LAT, LON, untilMs));
  }

  public Line numbered(Line line) {
    number += line.kind() == Line.Kind.EVENT ? 1 : 0;
    return line.numbered("main", number);
  }

  public Receipt tell(Line line) {
    return rig.tell(line);
  }

  /** A position each second. */
  public void work(long seconds, UnaryOperator<Line> feed) {
    for (long i = 0; i < seconds; i++) {
      tell(feed.apply(position(0)));
      world.runFor(999);
    }
  }

  public void work(long seconds) {
    work(seconds, line -> line);
  }

  /** Cuts the power, and comes back with its clock changed by so much. */
  public void reboot(long downMs, long clockStepMs) {
    rig.robot.crash();
    world.runFor(downMs);
    rig.boot++;
    rig.robot.stepClock(clockStepMs);
    rig.robot.restart();
  }

  /** Only the agent's process ends, and begins again. */
  public void restart(long downMs, boolean cleanly) {
    if (cleanly) {
      rig.onLoop(() -> rig.group().close(() -> {}));
      world.runFor(200);
    }
    rig.robot.kill();
    world.runFor(downMs);
    rig.robot.restart();
  }

  void sleep(long forMs) {
    rig.robot.pause();
    world.runFor(forMs);
    rig.sleptMs += forMs;
    rig.robot.resume();
  }

  /** Whether a blind covers a picture that was taken then. */
  public boolean doubtsPictureAt(long timeMs) {
    return squad.blinds().stream()
        .anyMatch(
            blind ->
                Concerns.of(blind).collectionOf("imagery")
                    && blind.timeMs() <= timeMs
                    && timeMs <= blind.value());
  }

  public List<Event> stored(EventType type) {
    return squad.events.values().stream().filter(event -> event.type() == type).toList();
  }

  public void assertAllClear() {
    assertThat(verdicts()).isNotEmpty().allMatch(record -> record.answer() == Answer.CLEAR);
  }

  /** The log ends with an off whose until is ahead, and is sealed with no breach. */
  void assertParked() {
    Event last = squad.events.lastEntry().getValue();
    assertThat(last.type()).isEqualTo(EventType.OFF);
    assertThat(last.value()).isGreaterThan(world.wallMs() - 2000);
    assertThat(squad.markers.lastEntry().getValue().lastSeq()).isEqualTo(last.seq());
    assertThat(checked()).noneMatch(record -> record.answer() == Answer.VIOLATION);
    assertThat(squad.markers.values()).allMatch(Marker::withinLimits);
  }

  void assertNoViolation() {
    assertThat(verdicts()).noneMatch(record -> record.answer() == Answer.VIOLATION);
    assertThat(squad.markers.values()).allMatch(Marker::withinLimits);
  }

  /** The collection rule's records for what the squad holds, which must be sealed up to now. */
  public List<Verdict> verdicts() {
    if (mission.endOf(squad.markers.lastKey() + 2) < world.wallMs()) {
      throw new AssertionError("the last marker is for window " + squad.markers.lastKey());
    }
    return checked();
  }

  private List<Verdict> checked() {
    squad.assertSealed();
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(mission, records::add);
    squad.events.values().forEach(event -> checker.accept(0, event));
    checker.finish();
    return records;
  }
}
