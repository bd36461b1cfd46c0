package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.SimAgent;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose file is new cannot know whether an earlier run of its source has crashed. */
class LostNumbersTest {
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

    assertThat(agent.log().stream().map(LateRecord::unwrapped))
        .filteredOn(event -> event.type() == EventType.BLIND)
        .filteredOn(blind -> Concerns.of(blind).collectionOf(RobotTruth.IMAGERY))
        .filteredOn(blind -> blind.timeMs() <= awayMs && awayMs < blind.value())
        .hasSize(fileIsKept ? 0 : 1);
  }

  private void work(boolean showsCrashes) {
    agent.world().runFor(1000);
    LineInput input = new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
    String greeting = "'type':'alive','clock_set':0,'concerns':['%s'],'shows_crashes':%b";
    say(input, "gps", fixes, greeting.formatted("position", true));
    say(input, "camera", 0, greeting.formatted("collect", showsCrashes));
    for (int second = 0; second < 20; second++) {
      say(input, "gps", ++fixes, "'type':'position','lat':50,'lon':10");
      say(input, "camera", 0, "'type':'alive'");
      agent.world().runFor(980);
    }
  }

  private void say(LineInput input, String source, long number, String fields) {
    String line =
        "{%s,'source':'%s','source_seq':%d,'t':%d}"
            .formatted(fields, source, number, agent.systemMs());
    byte[] text = line.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    var _ =
        input.answer(
            new TimedLines.Timed(text, agent.steadyMs(), agent.steadyMs(), true, true),
            fields.contains("concerns") ? LineInput.Place.GREETING : LineInput.Place.CONNECTION);
    agent.world().runFor(10);
  }
}
