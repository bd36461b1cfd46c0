package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.wire.agent.FromAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/** A marker signs what was reported, so a rule that the agent did not know gets no false Clear. */
class ListedActionsTest {
  private static final Concerns SPRAY = Concerns.action("spray");
  private static final Concerns ALL_BUT_SPRAY = Concerns.POSITION.and(Concerns.BUILT_IN_ACTIONS);

  /** The rules' indexes. The robot stands in the field, which is 100 km from the far one. */
  private static final int PICTURES = 0;

  private static final int FIELD = 1;
  private static final int FAR_FIELD = 2;

  private final LineRig robot = new LineRig();
  private final Mission enrolled = robot.mission;

  @Test
  void aBacktestDoubtsAnActionThatNothingReportedButOnlyWhereTheRobotCouldBe() {
    work(60, ALL_BUT_SPRAY);
    SquadVerdicts backtest = new SquadVerdicts(robot.squad, withSprayRules(1000)).takeAll();

    assertThat(backtest.clearWindows(FIELD).isEmpty()).isTrue();
    assertThat(backtest.clearWindows(PICTURES)).isEqualTo(marked());
    // Before its first fix the robot could be anywhere.
    assertThat(backtest.clearWindows(FAR_FIELD)).isEqualTo(marked().within(first() + 2, last()));
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacktestIsClearIfASourceReportedTheActionOrNamedNothing(boolean names) {
    work(30, names ? ALL_BUT_SPRAY.and(SPRAY) : Concerns.ALL);
    robot.restart(300, false);
    work(30, names ? ALL_BUT_SPRAY.and(SPRAY) : Concerns.ALL);

    assertThat(new SquadVerdicts(robot.squad, withSprayRules(1000)).takeAll().clearWindows(FIELD))
        .isEqualTo(marked());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewRuleLooksBackOnlyOnWhatWasReported(boolean reportedAllAlong) {
    work(65, reportedAllAlong ? ALL_BUT_SPRAY.and(SPRAY) : ALL_BUT_SPRAY);
    long namedMs = robot.world.wallMs();
    work(30, ALL_BUT_SPRAY.and(SPRAY));
    SquadVerdicts cluster = new SquadVerdicts(robot.squad, enrolled).takeAll();
    long ruled = enrolled.windowOf(robot.world.wallMs()) + 2;
    Mission changed =
        Amendment.apply(enrolled, withSprayRules(80_000), enrolled.startOf(ruled)).mission();
    robot.squad.follow(changed);
    // The second checkpoint is taken before the past has been read.
    cluster.follow(changed).follow(changed);
    work(90, ALL_BUT_SPRAY.and(SPRAY));
    cluster.takeAll();

    long firstClear = reportedAllAlong ? ruled : enrolled.windowOf(namedMs + 80_000) + 1;
    assertThat(cluster.clearWindows(FIELD)).isEqualTo(RangeSet.of(firstClear, last()));
    assertThat(cluster.clearWindows(FAR_FIELD)).isEqualTo(RangeSet.of(ruled, last()));
    assertThat(new SquadVerdicts(robot.squad, changed).takeAll().clearWindows(FIELD))
        .isEqualTo(cluster.clearWindows(FIELD));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatStopsAndStartsInAJamLeavesJustThatTimeInDoubt(boolean newestMarkerFirst) {
    robot.tell(robot.numbered(robot.alive()).concerning(ALL_BUT_SPRAY));
    workBesideSprayer(15);
    robot.rig.robot.radio().jam();
    workBesideSprayer(30);
    long stopped = enrolled.windowOf(robot.world.wallMs());
    robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("sprayer", 0));
    work(15, ALL_BUT_SPRAY);
    robot.restart(300, false);
    work(15, ALL_BUT_SPRAY);
    long started = enrolled.windowOf(robot.world.wallMs());
    workBesideSprayer(40);
    robot.rig.robot.radio().up();
    workBesideSprayer(20);

    List<Marker> markers = List.copyOf(robot.squad.markers.values());
    SquadVerdicts cluster =
        new SquadVerdicts(robot.squad, withSprayRules(1000))
            .take(newestMarkerFirst ? markers.reversed() : markers);
    assertThat(cluster.clearWindows(FIELD))
        .isEqualTo(marked().minus(RangeSet.of(stopped, started)));
    assertThat(cluster.clearWindows(FAR_FIELD)).isEqualTo(marked());
  }

  @Test
  void aRobotThatIsOffDoesNothingThatItsSourcesCouldMiss() {
    work(15, ALL_BUT_SPRAY);
    long parked = enrolled.windowOf(robot.world.wallMs());
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 60_000)));
    robot.world.runFor(60_000);
    long back = enrolled.windowOf(robot.world.wallMs());
    work(30, ALL_BUT_SPRAY);

    assertThat(new SquadVerdicts(robot.squad, withSprayRules(1000)).takeAll().clearWindows(FIELD))
        .isEqualTo(RangeSet.of(parked + 1, back - 1));
  }

  @Test
  void markersListNothingUntilTheClusterIsFinalizedAndThenDoSoOnTheSameLink() {
    robot.squad.newestVersion = FromAgent.REPEATING_VERSION;
    robot.restart(100, true);
    work(30, ALL_BUT_SPRAY);
    long ofLastRelease = last();
    robot.squad.newestVersion = FromAgent.VERSION;
    robot.squad.grantedVersion = FromAgent.REPEATING_VERSION;
    robot.squad.forgetSince(robot.world.wallMs());
    work(30, ALL_BUT_SPRAY);
    long unfinalized = last();
    int hellos = robot.squad.hellos;
    robot.squad.finalizeUpgrade();
    work(30, ALL_BUT_SPRAY);

    assertThat(List.of(first(), ofLastRelease, unfinalized, last()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(robot.squad.hellos).isEqualTo(hellos);
    assertThat(robot.squad.markers.values())
        .allMatch(marker -> (marker.reported() != null) == (marker.window() > unfinalized));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spooledMarkersTakeTheFormOfTheClusterThatTheyReach(boolean finalizedMeanwhile) {
    int before = finalizedMeanwhile ? FromAgent.REPEATING_VERSION : FromAgent.VERSION;
    robot.squad.newestVersion = before;
    robot.restart(100, true);
    work(15, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    long jammed = enrolled.windowOf(robot.world.wallMs());
    work(40, ALL_BUT_SPRAY);
    robot.squad.forgetSince(robot.world.wallMs());
    // Otherwise the last release has been restored from a backup.
    robot.squad.newestVersion =
        finalizedMeanwhile ? FromAgent.VERSION : FromAgent.REPEATING_VERSION;
    robot.restart(100, false);
    robot.rig.robot.radio().up();
    work(30, ALL_BUT_SPRAY);

    robot.squad.assertSealed();
    assertThat(robot.squad.markers.tailMap(jammed).values())
        .hasSizeGreaterThan(5)
        .allMatch(marker -> (marker.reported() != null) == finalizedMeanwhile);
  }

  @Test
  void aBacklogOfMarkersWithLongListsFitsItsFrames() {
    Concerns many =
        IntStream.range(0, 100)
            .mapToObj(i -> Concerns.action("errand-" + i))
            .reduce(ALL_BUT_SPRAY, Concerns::and);
    work(5, many);
    robot.rig.robot.radio().jam();
    work(400, many);
    robot.rig.robot.radio().up();
    work(20, many);

    assertThat(robot.squad.markers).hasSizeGreaterThan(40);
    assertThat(robot.squad.longestFrameBytes).isBetween(8 << 10, 32 << 10);
  }

  private Mission withSprayRules(long withinMs) {
    return enrolled.withRules(
        List.of(
            enrolled.rules().getFirst(),
            sprayRule("field", LineRig.LAT, withinMs),
            sprayRule("far-field", LineRig.LAT + 9_000_000, withinMs)));
  }

  static RuleSpec sprayRule(String name, int latE7, long withinMs) {
    Envelope around = new Envelope(LineRig.LON, LineRig.LON, latE7, latE7);
    around.expandBy(10_000);
    PlaceSpec field = new PlaceSpec(name, new GeometryFactory().toGeometry(around), 100);
    return new RuleSpec(name, "budget", RuleSpec.Scope.REACH, List.of(field), withinMs, List.of())
        .with(Settings.OF, new SettingValue.Word("spray"));
  }

  private void work(long seconds, Concerns reported) {
    robot.tell(robot.numbered(robot.alive()).concerning(reported));
    robot.work(seconds, robot::numbered);
  }

  private void workBesideSprayer(long seconds) {
    for (long i = 0; i < seconds; i++) {
      robot.tell(robot.alive().numbered("sprayer", 0).concerning(SPRAY));
      robot.work(1, robot::numbered);
    }
  }

  private long first() {
    return robot.squad.markers.firstKey();
  }

  private long last() {
    return robot.squad.markers.lastKey();
  }

  private RangeSet marked() {
    return RangeSet.of(first(), last());
  }
}
