package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The agent keeps what it has learnt, and its silence about a rule that it lacked is no evidence.
 */
class ChangedMissionTest {
  private static final Concerns SPRAY = Concerns.action("spray");
  private static final Concerns ALL_BUT_SPRAY = Concerns.POSITION.and(Concerns.BUILT_IN_ACTIONS);

  private final LineRig robot = new LineRig();
  private Mission mission = robot.mission;

  @Test
  void aRestartOutOfRangeKnowsTheLatestMission() {
    work(5, ALL_BUT_SPRAY);
    apply(withSprayRule(List.of()));
    work(5, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    robot.reboot(1000, 0);
    robot.world.runFor(1);

    assertThat(robot.rig.agent().mission().ownActions()).containsExactly("spray");
  }

  @Test
  void aRestoreTakesBackWhatWasKept() {
    apply(withSprayRule(List.of()));
    work(10, ALL_BUT_SPRAY);
    robot.squad.restore(robot.world.wallMs(), robot.mission);
    robot.restart(1000, false);
    work(10, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    robot.restart(1000, false);
    robot.world.runFor(1);

    assertThat(robot.rig.agent().mission().ownActions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreportedActionIsInDoubtFromTheChangeThroughAJamAndARestart(boolean byTag) {
    Mission ruled = withSprayRule(byTag ? List.of("sprayer") : List.of());
    if (byTag) {
      apply(ruled);
    }
    work(40, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    long fromMs =
        apply(
            byTag
                ? ruled.withAgents(List.of(ruled.agents().getFirst().withTags(List.of("sprayer"))))
                : ruled);
    work(60, ALL_BUT_SPRAY);
    robot.rig.robot.radio().up();
    work(30, ALL_BUT_SPRAY);
    robot.restart(15_000, false);
    work(20, ALL_BUT_SPRAY);

    assertThat(LongStream.iterate(fromMs, ms -> ms < robot.world.wallMs() - 5000, ms -> ms + 500))
        .allMatch(this::doubtsSprayAt);
    assertThat(doubtsSprayAt(fromMs - 1000)).isFalse();
  }

  @Test
  void aSourceThatNamesTheActionOnlyAfterTheJamDoesNotVouchForTheJam() {
    work(10, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    long fromMs = apply(withSprayRule(List.of()));
    work(60, ALL_BUT_SPRAY);
    robot.rig.robot.radio().up();
    robot.world.runFor(20_000);
    work(10, ALL_BUT_SPRAY.and(SPRAY));

    assertThat(doubtsSprayAt(fromMs + 10_000)).isTrue();
  }

  @Test
  void aRobotThatReportsTheActionHasNoDoubt() {
    work(10, ALL_BUT_SPRAY.and(SPRAY));
    robot.rig.robot.radio().jam();
    apply(withSprayRule(List.of()));
    work(60, ALL_BUT_SPRAY.and(SPRAY));
    robot.rig.robot.radio().up();
    work(30, ALL_BUT_SPRAY.and(SPRAY));

    assertThat(blinds()).isEmpty();
  }

  @Test
  void noWindowOfAJamIsClearBeforeTheDoubtOfItsNewRuleIsStored() {
    work(10, ALL_BUT_SPRAY);
    robot.rig.robot.radio().jam();
    RuleSpec spray = ListedActionsTest.sprayRule("herbicide", LineRig.LAT, 10_000);
    long jammedMs = apply(mission.withRules(List.of(mission.rules().getFirst(), spray))) + 15_000;
    work(60, ALL_BUT_SPRAY);
    robot.rig.robot.radio().up();
    long window = mission.windowOf(jammedMs);
    for (int ms = 0; ms < 30_000 && !robot.squad.markers.containsKey(window); ms++) {
      robot.world.runFor(1);
    }
    assertThat(robot.squad.markers).containsKey(window);
    assertThat(doubtsSprayAt(jammedMs)).isFalse();
    SquadVerdicts cluster = new SquadVerdicts(robot.squad, mission).takeAll();

    assertThat(cluster.clearWindows(0).contains(window)).isTrue();
    assertThat(cluster.clearWindows(1).isEmpty()).isTrue();
  }

  @Test
  void aRecoveryIsSealedAlsoAfterTheMissionsEnd() {
    work(5, ALL_BUT_SPRAY);
    long endMs = mission.endOf(mission.windowOf(robot.world.wallMs()) + 6);
    apply(mission.endingAt(endMs));
    assertThat(sealsARecoveryThatComesAfter(5)).isTrue();
    assertThat(robot.world.wallMs()).isLessThan(endMs - 10_000);

    assertThat(sealsARecoveryThatComesAfter((endMs - robot.world.wallMs()) / 1000 + 5)).isTrue();
  }

  @Test
  void soIsOneJustBeforeTheAgentStops() {
    work(5, ALL_BUT_SPRAY);
    apply(mission.endingAt(mission.endOf(mission.windowOf(robot.world.wallMs()) + 3)));
    long seconds = 61 - robot.world.wallMs() % mission.windowMs() / 1000;

    Runnable landing =
        () -> {
          robot.work(3, robot::numbered);
          robot.restart(1000, true);
        };
    assertThat(sealsARecoveryThatComesAfter(seconds, landing)).isTrue();
  }

  private boolean sealsARecoveryThatComesAfter(long seconds) {
    return sealsARecoveryThatComesAfter(seconds, () -> {});
  }

  private boolean sealsARecoveryThatComesAfter(long seconds, Runnable next) {
    long fromMs = robot.rig.systemMs();
    Event blind = Event.blind(fromMs, LineRig.LAT, LineRig.LON, fromMs + 2000, Concerns.COLLECT);
    robot.tell(robot.numbered(Line.of(blind)));
    robot.work(seconds, robot::numbered);
    assertThat(robot.doubtsPictureAt(fromMs + 1000)).isTrue();
    long beforeSeq = robot.squad.events.lastKey();
    robot.number++;
    robot.tell(robot.numbered(Line.recovered(fromMs, fromMs + 2000, Concerns.COLLECT)));
    next.run();
    robot.work(20, robot::numbered);
    long sealedSeq = robot.squad.markers.lastEntry().getValue().lastSeq();
    return robot.squad.events.tailMap(beforeSeq, false).values().stream()
        .anyMatch(event -> event.seq() <= sealedSeq && RecoveredSpan.of(event) != null);
  }

  private Mission withSprayRule(List<String> tags) {
    RuleSpec spray =
        new RuleSpec(
                "herbicide",
                "budget",
                RuleSpec.Scope.REACH,
                Rig.MISSION.rules().getFirst().places(),
                10_000,
                List.of())
            .with(Settings.OF, new SettingValue.Word("spray"));
    if (!tags.isEmpty()) {
      spray = spray.with(Settings.AGENTS, new SettingValue.Kinds(tags));
    }
    return robot.mission.withRules(List.of(robot.mission.rules().getFirst(), spray));
  }

  /** Returns the time from which it holds. */
  private long apply(Mission draft) {
    long fromMs = mission.endOf(mission.windowOf(robot.world.wallMs()) + 1);
    mission = Amendment.apply(mission, draft, fromMs).mission();
    robot.squad.follow(mission);
    return fromMs;
  }

  private void work(long seconds, Concerns reported) {
    robot.tell(robot.numbered(robot.alive()).concerning(reported));
    robot.work(seconds, robot::numbered);
  }

  private boolean doubtsSprayAt(long timeMs) {
    return blinds().stream()
        .anyMatch(
            b -> Concerns.of(b).includes(SPRAY) && b.timeMs() <= timeMs && timeMs <= b.value());
  }

  private List<Event> blinds() {
    return robot.squad.events.values().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.BLIND)
        .toList();
  }
}
