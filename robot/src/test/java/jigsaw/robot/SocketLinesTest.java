package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.SimAgent;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A line that is refused, or taken for a repeat, must not leave its source vouching for more. */
class SocketLinesTest {
  private static final String FIX = "'type':'position','lat':50,'lon':10";
  private static final String REPORTS_ALL = "'type':'alive','concerns':['position','collect']";

  private final Mission mission = RobotTruth.mission(List.of(RobotTruth.IMAGERY, "thermal"));
  private final SimAgent agent = new SimAgent(1, AgentSettings.DEFAULT, mission);
  private LineInput input;
  private long number;
  private long pictures;

  @BeforeEach
  void start() {
    agent.world().runFor(1000);
    input = new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
  }

  @Test
  void aRefusedGreetingStillBoundsWhatItsSourceReports() {
    say("main", 0, agent.systemMs(), "'type':'alive','concerns':['position','spray']");
    fly(30);

    assertThat(doubtsPictureAt(agent.systemMs() - 10_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"null,0", "%d,500", "%d.5,-1"})
  void soDoesOneThatIsRefusedForItsTime(String time, long aheadMs) {
    String greeting = "'type':'alive','concerns':['position']";
    say("main", 0, time.formatted(agent.systemMs() + aheadMs), greeting);
    fly(30);
    long fromMs = agent.systemMs();
    say("main", number, fromMs, REPORTS_ALL);
    fly(10);

    assertThat(doubtsPictureAt(fromMs - 10_000)).isTrue();
    assertThat(doubtsPictureAt(fromMs + 5000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "%d.5", "'now'"})
  void aBlindThatIsRefusedForItsTimeIsDoubtUntilItsEnd(String time) {
    say("main", 0, agent.systemMs(), REPORTS_ALL);
    fly(10);
    long fromMs = agent.systemMs();
    say("main", ++number, time.formatted(fromMs), "'type':'blind','until':" + (fromMs + 12_000));
    fly(30);

    assertThat(doubtsPictureAt(fromMs + 11_000)).isTrue();
    assertThat(doubtsPictureAt(fromMs + 14_000)).isFalse();
  }

  @Test
  void aGreetingFromBeforeAnAnsweredLineStillChangesWhatItsSourceReports() {
    say("main", 0, agent.systemMs(), REPORTS_ALL);
    fly(10);
    long lastMs = agent.systemMs();
    say("main", ++number, lastMs, FIX);
    say("main", number - 1, lastMs, "'type':'alive','concerns':['position']");
    say("main", number, lastMs, FIX);
    fly(30);

    assertThat(doubtsPictureAt(lastMs - 2000)).isFalse();
    assertThat(doubtsPictureAt(lastMs + 20_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {".5", ",'concerns':['collect:video']"})
  void aRefusedBlindIsDoubtForAllOfItsSpan(String flaw) {
    say("main", 0, agent.systemMs(), REPORTS_ALL);
    fly(10);
    long fromMs = agent.systemMs();
    say("main", ++number, fromMs, "'type':'blind','until':" + (fromMs + 12_000) + flaw);
    fly(30);

    assertThat(doubtsPictureAt(fromMs + 11_000)).isTrue();
    assertThat(doubtsPictureAt(fromMs + 14_000)).isFalse();
  }

  @Test
  void aKindThatHasLeftTheRosterIsStillKnown() {
    say("main", 0, agent.systemMs(), REPORTS_ALL);
    fly(10);
    long takenMs = agent.systemMs();
    Mission draft = RobotTruth.mission(List.of(RobotTruth.IMAGERY));
    agent.announce(
        Amendment.apply(mission, draft, mission.endOf(mission.windowOf(takenMs))).mission());
    agent.world().runFor(10_000);
    say("main", ++number, takenMs, "'type':'collect','kind':'thermal','lat':50,'lon':10");
    fly(5);

    assertThat(agent.log()).anyMatch(event -> event.type() == EventType.COLLECT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"camera", "main"})
  void anActionWithNoFixEndsTheRepeatingOnlyOfItsOwnSourcesFix(String source) {
    say("main", 0, agent.systemMs(), REPORTS_ALL);
    fly(10);
    say("camera", 0, agent.systemMs(), "'type':'alive','concerns':['collect']");
    boolean own = source.equals("main");
    say(source, own ? ++number : 1, agent.systemMs(), "'type':'collect','kind':'imagery'");
    for (int i = 0; i < 10; i++) {
      say("main", number, agent.systemMs(), "'type':'alive'");
      say("camera", own ? 0 : 1, agent.systemMs(), "'type':'alive'");
      agent.world().runFor(1000);
    }

    assertThat(agent.log().stream().anyMatch(Event::isRepeatedFix)).isEqualTo(!own);
  }

  @ParameterizedTest
  @CsvSource({"12,false", "45,false", "12,true"})
  void aProgramThatReturnsWithTheSameNumberLeavesDoubtUntilItRecovers(int seconds, boolean waits) {
    watch(",'numbers_id':'%d-a'".formatted(agent.systemMs()));
    long leftMs = agent.systemMs();
    fly(seconds);
    if (waits) {
      agent.machine().radio().jam();
      agent.machine().stepClock(200);
    }
    watch(",'numbers_id':'%d-b'".formatted(agent.systemMs()));
    agent.machine().radio().up();
    watchOn("");

    assertThat(doubtsPictureAt(leftMs - 3000)).isFalse();
    for (long ms = leftMs; ms < leftMs + seconds * 1000L; ms += 1000) {
      assertThat(doubtsPictureAt(ms)).isTrue();
      assertThat(isRecovered(ms)).isFalse();
    }
    assertThat(doubtsPictureAt(agent.systemMs() - 10_000)).isFalse();

    String span = "'from':%d,'until':%d".formatted(leftMs - 2000, agent.systemMs());
    say("camera", ++pictures, leftMs - 2000, "'type':'recovered'," + span);
    watchOn("");
    assertThat(isRecovered(leftMs + 6000)).isTrue();
  }

  @Test
  void soDoesOneThatReturnsToANewRunOfTheAgent() {
    watch("");
    long leftMs = agent.systemMs();
    agent.machine().kill();
    agent.world().runFor(11_000);
    agent.machine().restart();
    start();
    watch("");
    watchOn("");

    assertThat(agent.log()).anyMatch(event -> event.timeMs() > leftMs + 20_000);
    assertThat(doubtsPictureAt(leftMs + 6000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {",'numbers_id':'%2$d-a'", ",'numbers_id':'%1$d-a','records_first':true"})
  void oneWhoseCrashCanHideNothingReturnsWithNoDoubt(String promise) {
    long bornMs = agent.systemMs();
    watch(promise.formatted(bornMs, bornMs));
    fly(12);
    watch(promise.formatted(agent.systemMs(), bornMs));

    assertThat(agent.log()).isNotEmpty().noneMatch(event -> event.type() == EventType.BLIND);
  }

  @Test
  void soDoesOneThatIsAwayDuringAnOff() {
    watch("");
    say("main", ++number, agent.systemMs(), "'type':'off','lat':50,'lon':10");
    say("camera", 0, agent.systemMs(), "'type':'alive'");
    agent.world().runFor(40_000);
    watch("");

    assertThat(agent.log()).isNotEmpty().noneMatch(event -> event.type() == EventType.BLIND);
  }

  /** Two sources speak on a new connection. Only the camera may have died since the last. */
  private void watch(String promise) {
    input = new LineInput(input);
    String rest = "'type':'alive','concerns':['position','emit'],'numbers_id':'0-main'";
    say("main", number, agent.systemMs(), rest);
    say("camera", pictures, agent.systemMs(), "'type':'alive','concerns':['collect']" + promise);
    watchOn(promise);
  }

  private void watchOn(String promise) {
    for (int second = 0; second < 15; second++) {
      fly(1);
      say("camera", pictures, agent.systemMs(), "'type':'alive'" + promise);
    }
  }

  private boolean isRecovered(long timeMs) {
    return agent.log().stream()
        .map(RecoveredSpan::of)
        .anyMatch(span -> span != null && span.fromMs() <= timeMs && timeMs <= span.untilMs());
  }

  private void fly(int seconds) {
    for (int i = 0; i < seconds; i++) {
      say("main", ++number, agent.systemMs(), FIX);
      agent.world().runFor(990);
    }
  }

  private void say(String source, long seq, Object time, String fields) {
    String line = "{%s,'source':'%s','source_seq':%d,'t':%s}".formatted(fields, source, seq, time);
    byte[] text = line.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    long nowMs = agent.steadyMs();
    var _ =
        input.answer(
            new TimedLines.Timed(text, nowMs, nowMs, true, true), LineInput.Place.CONNECTION);
    agent.world().runFor(10);
  }

  private boolean doubtsPictureAt(long timeMs) {
    return agent.log().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.BLIND)
        .filter(blind -> Concerns.of(blind).collectionOf(RobotTruth.IMAGERY))
        .anyMatch(blind -> blind.timeMs() <= timeMs && timeMs <= blind.value());
  }
}
