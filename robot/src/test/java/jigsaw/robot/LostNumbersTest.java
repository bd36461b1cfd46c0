package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's numbers show a crash only if it has kept them, which its id tells. */
class LostNumbersTest {
  private static final String FIRST = ",'records_first':true";
  private static final String FIRST_START = "'type':'recovered','first_start':true";

  private final SocketRobot robot = new SocketRobot();
  private final String id = robot.newId();

  @ParameterizedTest
  @CsvSource({"same,false", "same,true", "other,false", "other,true", "none,false", "none,true"})
  void anotherIdOrNoneIsDoubtSinceTheLastWordInAnyRunOfTheAgent(String next, boolean newRun) {
    work(next.equals("none") ? "" : id, "");
    assertThat(robot.blindsOfPictures()).isEmpty();
    long leftMs = robot.nowMs();
    if (newRun) {
      robot.killAgentFor(5000);
    } else {
      robot.fly(5);
    }
    work(next.equals("same") ? id : next.equals("other") ? robot.newId() : "", "");

    assertThat(robot.doubtsPictureAt(leftMs - 3000)).isFalse();
    assertThat(robot.doubtsPictureAt(leftMs)).isEqualTo(!next.equals("same"));
    assertThat(robot.doubtsPictureAt(leftMs + 4900)).isEqualTo(!next.equals("same"));
    assertThat(robot.doubtsPictureAt(leftMs + 7000)).isFalse();
  }

  @Test
  void thatDoubtOutlastsAPowerCutJustAfterTheGreetingIsAnswered() {
    work(id, "");
    long awayMs = robot.nowMs() + 1000;
    robot.agent.world().runFor(2000);
    robot.agent.machine().disk().holdSyncs(500);
    String other = robot.newId();
    CompletableFuture<String> answer = robot.greet(other);
    for (int step = 0; step < 1000 && !answer.isDone(); step++) {
      robot.agent.world().runFor(1);
    }
    assertThat(answer).isCompletedWithValue("{\"recorded\":true}");
    robot.agent.machine().crash();
    robot.killAgentFor(0);
    work(other, "");

    assertThat(robot.doubtsPictureAt(awayMs)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordingFirstIsBelievedOnlyWithAnId(boolean hasId) {
    work(hasId ? id : "", FIRST);
    long leftMs = robot.nowMs();
    robot.fly(40);
    assertThat(robot.doubtsPictureAt(leftMs + 5000)).isEqualTo(!hasId);
    work(hasId ? robot.newId() : "", FIRST);

    assertThat(robot.doubtsPictureAt(leftMs + 5000)).isEqualTo(!hasId);
  }

  @Test
  void aRecoveryWithNoIdTakesItsNumberAndEndsNoDoubt() {
    work("", "");
    long leftMs = robot.nowMs();
    robot.fly(5);
    work("", "");
    long toldMs = robot.nowMs();
    CompletableFuture<String> answer =
        robot.cameraRecords(
            "'type':'recovered','from':%d,'until':%d".formatted(leftMs - 3000, toldMs));
    robot.watch(10, "");

    assertThat(answer.join()).contains("\"recorded\":true", "numbers_id");
    assertThat(robot.doubtsPictureAt(leftMs + 2000)).isTrue();
    assertThat(robot.doubtsPictureAt(toldMs)).isFalse();
    assertThat(robot.agent.takeTroubles()).anyMatch(one -> one.message().contains("numbers_id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "records first", "recovers", "is older than the mission"})
  void aSourceThatWasNeverHeardVouchesOnlyFromItsBirth(String source) {
    robot.killAgentFor(20_000);
    long bornMs = robot.nowMs();
    String born = source.equals("is older than the mission") ? id : robot.newId();
    robot.killAgentFor(10_000);
    String promise = source.equals("records first") ? FIRST : "";
    work(born, promise);
    if (source.equals("recovers")) {
      var _ = robot.cameraRecords(FIRST_START);
    }
    robot.watch(10, promise);

    assertThat(robot.doubtsPictureAt(RobotTruth.STARTS_MS + 100)).isEqualTo(source.equals("plain"));
    assertThat(robot.doubtsPictureAt(bornMs - 100)).isEqualTo(source.equals("plain"));
    assertThat(robot.doubtsPictureAt(bornMs + 100)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3600000,0", "-3600000,0", "3600000,5000"})
  void aBirthIsDatedByTheClockAsItHasBeenSetSince(long sinceBirthMs, long sinceGreetingMs) {
    robot.killAgentFor(20_000);
    long bornMs = robot.nowMs();
    robot.killAgentFor(10_000);
    String identity =
        ",'numbers_id':'%d-a','numbers_clock_set':%d"
            .formatted(bornMs - sinceBirthMs, sinceBirthMs);
    var _ = robot.greet(identity, sinceGreetingMs);
    robot.watch(30, "");

    assertThat(robot.doubtsPictureAt(bornMs - 100)).isTrue();
    assertThat(robot.doubtsPictureAt(bornMs + 100)).isFalse();
  }

  @Test
  void aLostFileIsNoFirstStart() {
    robot.killAgentFor(20_000);
    work(robot.newId(), "");
    long leftMs = robot.nowMs();
    robot.fly(5);
    work(robot.newId(), "");
    var _ = robot.cameraRecords(FIRST_START);
    robot.watch(10, "");

    assertThat(robot.doubtsPictureAt(RobotTruth.STARTS_MS + 100)).isTrue();
    assertThat(robot.doubtsPictureAt(leftMs + 2000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'a'", "5", "'5-'", "'5-a b'"})
  void anIdOfAnotherFormIsRefused(String text) {
    assertThat(robot.greet(",'numbers_id':" + text).join()).contains("false", "'numbers_id' must");
  }

  private void work(String identity, String promise) {
    var _ = robot.greet(identity + promise);
    robot.watch(20, promise);
  }
}
