package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

/** A camera that also reports the position, at a site that imagery and radio break within 20 s. */
class UnlessBreachTest {
  private static final String FIRST = ",'records_first':true,'concerns':['collect','position']";
  private static final String REFUSAL =
      "{\"recorded\":false,\"would_break\":{\"rule\":\"both\",\"place\":\"site\"}}";
  private static final int RADIO = 1;

  private final SocketRobot robot = new SocketRobot(mission());

  private static Mission mission() {
    List<String> kinds = List.of(RobotTruth.IMAGERY, RobotTruth.RADIO);
    Mission usual = RobotTruth.mission(kinds);
    List<PlaceSpec> site = usual.rules().getFirst().places();
    return usual.withRules(
        List.of(new RuleSpec("both", "collection", RuleSpec.Scope.REACH, site, 20_000, kinds)));
  }

  private void start(String fields) {
    var _ = robot.greet(robot.newId());
    robot.watch(12, fields);
  }

  private static String collect(String kind) {
    return "'type':'collect','lat':50,'lon':10,'site':'site','unless_breach':true,'kind':'%s'"
        .formatted(kind);
  }

  private String replyTo(CompletableFuture<String> reply) {
    robot.agent.world().runFor(100);
    return reply.getNow("none");
  }

  private String act(String kind) {
    return replyTo(robot.cameraRecords(collect(kind)));
  }

  private void hearOfRadio(int changeNumber) {
    PlaceNews items = new PlaceNews().raise(RADIO, robot.agent.world().wallMs());
    robot.agent.hear(new ToAgent.News(changeNumber, 0, "site", 0, items));
  }

  private List<Event> logged(EventType type) {
    return robot.agent.log().stream().filter(event -> event.type() == type).toList();
  }

  @Test
  void aRefusedActionLeavesNeitherAnEventNorDoubtAndTheNewsLapses() {
    start(FIRST);
    List<Event> blinds = logged(EventType.BLIND);
    hearOfRadio(0);
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    robot.watch(18, FIRST);
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    robot.watch(3, FIRST);
    assertThat(logged(EventType.COLLECT)).isEmpty();
    assertThat(act(RobotTruth.IMAGERY)).contains("\"recorded\":true");
    robot.watch(12, FIRST);
    assertThat(logged(EventType.COLLECT)).singleElement().extracting(Event::extra).isEqualTo("");
    assertThat(logged(EventType.BLIND)).isEqualTo(blinds);
    assertThat(logged(EventType.OTHER)).isEmpty();
  }

  @Test
  void itsOwnActionCountsAtOnceThoughItStillWaitsForAnotherSource() {
    start(FIRST);
    assertThat(act(RobotTruth.RADIO)).contains("\"recorded\":true");
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    assertThat(act(RobotTruth.RADIO)).contains("\"recorded\":true");
  }

  @Test
  void aRetractionTakesBackWhatWasHeardButNotItsOwnAction() {
    start(FIRST);
    hearOfRadio(0);
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    hearOfRetraction();
    assertThat(act(RobotTruth.IMAGERY)).contains("\"recorded\":true");
    hearOfRetraction();
    assertThat(act(RobotTruth.RADIO)).isEqualTo(REFUSAL);
  }

  private void hearOfRetraction() {
    PlaceNews none = new PlaceNews().retracting(new PlaceNews(), robot.agent.world().wallMs());
    robot.agent.hear(new ToAgent.News(0, 0, "site", 0, none));
  }

  @Test
  void aLineThatComesAgainKeepsItsAnswer() {
    start(FIRST);
    List<Event> blinds = logged(EventType.BLIND);
    long recordedMs = robot.nowMs();
    assertThat(act(RobotTruth.IMAGERY)).contains("\"recorded\":true");
    hearOfRadio(0);
    assertThat(replyTo(robot.cameraRepeats(recordedMs, collect(RobotTruth.IMAGERY))))
        .contains("\"repeat\":true");
    long refusedMs = robot.nowMs();
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    assertThat(replyTo(robot.cameraRepeats(refusedMs, collect(RobotTruth.IMAGERY))))
        .isEqualTo(REFUSAL);
    robot.watch(12, FIRST);
    assertThat(logged(EventType.BLIND)).isEqualTo(blinds);
  }

  @Test
  void aSourceThatDoesNotRecordFirstHasActedAlready() {
    start("");
    hearOfRadio(0);
    assertThat(act(RobotTruth.IMAGERY)).contains("\"recorded\":true");
  }

  @Test
  void whenTheMissionChangesTheNewsLastsOnlyUntilItCouldHaveComeAgain() {
    start(FIRST);
    hearOfRadio(0);
    Mission first = mission();
    long edgeMs = first.endOf(first.windowOf(robot.agent.world().wallMs()));
    robot.agent.announce(
        Amendment.apply(first, first.endingAt(edgeMs + 600_000), edgeMs).mission());
    for (int second = 0; second < 12 && robot.agent.mission().changeNumber() == 0; second++) {
      robot.watch(1, FIRST);
    }
    assertThat(robot.agent.mission().changeNumber()).isEqualTo(1);
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
    robot.watch(3, FIRST);
    hearOfRadio(0);
    assertThat(act(RobotTruth.IMAGERY)).contains("\"recorded\":true");
  }

  @Test
  void newsOfALaterVersionCountsBeforeTheAgentHasThatVersion() {
    start(FIRST);
    hearOfRadio(1);
    assertThat(act(RobotTruth.IMAGERY)).isEqualTo(REFUSAL);
  }
}
