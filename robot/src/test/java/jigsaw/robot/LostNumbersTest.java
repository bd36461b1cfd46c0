package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.SimAgent;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose file is new cannot know whether an earlier run of its source has crashed. */
class LostNumbersTest {
  private static final String GREETING =
      "'type':'alive','clock_set':0,'concerns':['%s'],'shows_crashes':%b";

  private final SimAgent agent =
      new SimAgent(1, AgentSettings.DEFAULT, RobotTruth.mission(List.of(RobotTruth.IMAGERY)));
  private long fixes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsAbsenceIsDoubtAlsoInANewRunOfTheAgent(boolean fileIsKept) {
    work(false);
    assertThat(agent.log()).isNotEmpty().noneMatch(event -> event.type() == EventType.BLIND);
    long awayMs = agent.systemMs() + 2000;
    agent.close(() -> agent.world().after(0, agent.machine()::kill));
    agent.world().runFor(5000);
    agent.machine().restart();
    work(fileIsKept);

    assertThat(blindsAt(awayMs)).hasSize(fileIsKept ? 0 : 1);
  }

  @Test
  void andOutlastsAKillJustAfterTheGreetingIsAnswered() {
    work(false);
    long awayMs = agent.systemMs() + 1000;
    agent.world().runFor(2000);
    agent.machine().disk().holdSyncs(500);
    CompletableFuture<String> answer =
        say(connect(), "camera", 0, GREETING.formatted("collect", false));
    for (int step = 0; step < 1000 && !answer.isDone(); step++) {
      agent.world().runFor(1);
    }
    assertThat(answer).isCompletedWithValue("{\"recorded\":true}");
    agent.machine().crash();
    agent.machine().restart();
    work(true);

    assertThat(blindsAt(awayMs)).isNotEmpty();
  }

  private List<Event> blindsAt(long timeMs) {
    return agent.log().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.BLIND)
        .filter(blind -> Concerns.of(blind).collectionOf(RobotTruth.IMAGERY))
        .filter(blind -> blind.timeMs() <= timeMs && timeMs < blind.value())
        .toList();
  }

  private LineInput connect() {
    return new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
  }

  private void work(boolean showsCrashes) {
    agent.world().runFor(1000);
    LineInput input = connect();
    var _ = say(input, "gps", fixes, GREETING.formatted("position", true));
    var _ = say(input, "camera", 0, GREETING.formatted("collect", showsCrashes));
    for (int second = 0; second < 20; second++) {
      var _ = say(input, "gps", ++fixes, "'type':'position','lat':50,'lon':10");
      var _ = say(input, "camera", 0, "'type':'alive'");
      agent.world().runFor(980);
    }
  }

  private CompletableFuture<String> say(
      LineInput input, String source, long number, String fields) {
    String line =
        "{%s,'source':'%s','source_seq':%d,'t':%d}"
            .formatted(fields, source, number, agent.systemMs());
    byte[] text = line.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    CompletableFuture<String> answer =
        input.answer(
            new TimedLines.Timed(text, agent.steadyMs(), agent.steadyMs(), true, true),
            fields.contains("concerns") ? LineInput.Place.GREETING : LineInput.Place.CONNECTION);
    agent.world().runFor(10);
    return answer;
  }
}
